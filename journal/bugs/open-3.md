# open-3: an old proxy's 404 overruled a moved account service's stale descriptor

Status: fixed

Found by a model that tried to break the fix of [watch-1](watch-1.md). The service moved during a tracker outage, and viewers got 404 for 30 s.

**Cause.** That fix returned the 404 unless a new address gave a current response.

**Fix.** That of [open-2](open-2.md): a proxy's refusal ranks like a 502, below a stale response.

**Test.** `MultiAddressClientTest.staleResponseOverrulesOnlyThe404OfAProxy` fails without the fix.
