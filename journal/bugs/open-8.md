# open-8: a stale account service kept renewing a credential under a removed key

Status: fixed

Found by a model that tried to break the fix of [stale-rejection](stale-rejection.md). The current service then rejected that credential, so each of 3 starts had a new peer id.

**Cause.** A credential was marked as stale only if it replaced an unknown one.

**Fix.** Every credential of a stale service is marked.

**Cost.** While all trackers are down, a request for a credential goes to every address, and takes 2 s longer if one is silent.

**Test.** `StaleAccountServiceTest` fails without the fix.
