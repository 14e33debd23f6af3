# dropped-origin-signatures: a renewal drops valid signatures

Status: fixed

A private bucket's title stopped during an outage of the account service that began after a renewal. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** A new `signature_tag` discarded the earlier signatures, and their successors were fetched only with the next download, without a timeout.

**Fix.** As in the SDK, a renewal fetches them at once, and the earlier ones stay in use until then, unless the origins have changed.

**Tests.** `web/test/origins.test.js`, `system-tests/browser/account_outage_drops_signatures.py`.
