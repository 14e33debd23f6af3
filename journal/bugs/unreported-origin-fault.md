# unreported-origin-fault: browsers never report a faulty origin

Status: fixed

Pages failed on a changed origin while `status` exited with 0. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** Only the SDK sent `POST check`.

**Fix.** A page sends it after an origin's failure, corrupt bytes, or 4 s without a byte, at most once in 15 s for each origin.

**Tests.** `web/test/origins.test.js`, `system-tests/browser/faulty_origin_is_not_reported.py`.
