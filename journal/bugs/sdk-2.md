# sdk-2: no viewer started while the first account service answered 503

Status: fixed

Found by a model testing the fixes of the SDK. The first of two services was cut off from the trackers, and 0 of 5 viewers started.

**Cause.** The fix of [field-3](field-3.md) only preferred the next address for later requests, and a process that failed to start made none.

**Fix.** The account client asks the next address after any status from 500. It returns that status if no other address does better within 4 s, so that a silent one cannot turn a refusal into a timeout. A refusal by all costs one request to each. Exchanges are not repeated, since trackers refuse under overload.

**Test.** `MultiAddressClientTest.serverErrorAtTheFirstAddressIsRetriedIfAllowed` failed without the fix. In the reproduction 5 of 5 viewers started.
