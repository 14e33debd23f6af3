# open-2: a proxy's 404 hid the second account service

Status: fixed

Found by a model that tried to break the fix of [watch-1](watch-1.md). The proxy at the first of two addresses answered 404 after its service died, and the second was never asked.

**Cause.** Only a status from 500 led to the next address.

**Fix.** So does any refusal but 401 and 410 whose body is not the service's `{"error": …}`. The service's own 404 stays final: otherwise a stale service's 200 would overrule a deletion.

**Cost.** A proxy's 403 or 429 costs one request to each address.

**Test.** `MultiAddressClientTest.refusalByAProxyLeadsToTheNextAddress` fails without the fix.
