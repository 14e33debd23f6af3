# sticky-origin-refusal: one past 403 from an origin disables the fallback

Status: fixed

After an origin had refused for a while and served again, a later outage stopped the player although `url` was healthy. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** The viewer kept its own copy of the refusal, which only a new session cleared.

**Fix.** `Transfers` alone holds a source's refusal, until a server or an origin supplies verified bytes. The viewer takes it over only when the session ends.

**Tests.** `web/test/origins.test.js`, `system-tests/browser/origin_refusal_disables_fallback.py`.
