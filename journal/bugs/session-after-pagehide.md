# session-after-pagehide: following a link gives the next page another peer id and cache

Status: fixed

It happened to 13 or 14 of 20 pages whose player was waiting for a segment. A model testing the browser package found it.

**Cause.** The read that `pagehide` interrupted opened a new session, which locked the profile again. An instance that was closed in the task that created it also took a lock.

**Fix.** No session starts between `pagehide` and `pageshow`, and an ended one takes no lock.

**Tests.** `web/test/storage.test.js`, `system-tests/browser/navigation_takes_other_profile.py`.
