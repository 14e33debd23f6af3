# outage-4: the JVM's address cache delayed playback after the account service moved

Status: fixed

Found by a model testing outages. The service returned at a new address, and viewers with expired passes resumed after up to 38 s, not 20 s.

**Cause.** The JVM caches a name's addresses for 30 s, which added to the backoff or to the timeout at the old address.

**Fix.** When every address has failed, and at each repetition of [outage-3](outage-3.md), the account client looks the name up in another letter case and also asks any new address. DNS ignores case and the JVM's cache does not, so no setting of the host program changes. The certificate is still checked against the name.

**Cost.** Up to three more lookups for a failing request. While a silent old address stays cached, each request takes 2 s longer. The fix depends on the JDK's cache key, and does not shorten the record's TTL in other caches.

**Test.** `MultiAddressClientTest.newAddressIsFoundWhileTheOldOneIsCached` failed without the fix. In the reproduction, all 32 viewers resumed within 16.3 s.
