# stale-rejection: a stale account service's 401 overrules another service

Status: fixed

A lead from reading the fix of [outage-1](outage-1.md). The missing header was reproduced in a test, and the effect on viewers follows by reading.

**Cause.** A 401 was sent before `Sowatch-Stale` was set, and credentials never had it. A service that had missed a key rotation could thus reject a valid credential, and replace it with a new peer id, without the client asking another address.

**Fix.** Both responses are marked while the catalogue is not current. A current service's 401 still overrules a stale 200, as it must after a key's removal.

**Test.** `StaleAccountServiceTest` fails without the fix.
