# drained-peer-ids: a page without storage used up its user's new peer ids

Status: fixed

Found by a model testing the browser package. A fifth tab that played an unpublished title from `url` took a new id at each retry, until the user's other devices got 429.

**Cause.** Each session opened a profile, and one without storage started without a credential.

**Fix.** An instance passes such a profile's credential and map version to its next session, which counts as a restart.

**Tests.** `web/test/storage.test.js`, "is not needed to keep the peer id for the next session", and `browser/page_without_storage_drains_peer_ids`.
