# blocked-port: a local cluster can listen on a port that browsers refuse

Status: fixed

In one run of all checks, at 01feec39, the browser test of a web gateway's loss timed out: the page played to the end, and never connected to the other gateway.

**Likely cause.** That gateway listened on port 10080, which the Fetch standard lists as a bad port. `PortBlock` can reserve it. This was read from the log, not reproduced.

**Fix.** The blocks start at 10096, above every port on that list.

**Test.** `PortBlockTest`, which fails with the former first port of 10000.
