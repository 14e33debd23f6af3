# subject-hash: peer ids link a user's devices, and confirm a guessed `sub`

Status: open

Found by a model reading the journal, and reproduced in a test. Each id has 28 bits of an unkeyed hash of its subject. A revocation also gives a new id, and an empty cache, to any user who shares a hash with it.

**Cause.** Trackers and servers recognize a subject by that hash alone, because tokens, passes and datagrams have no room for another field ([login.md](../login.md)).

**Fix.** None yet. Linking and collisions follow from the layout: removing them needs a subject field in tokens and passes, which released viewers cannot parse.

Guesses could be stopped by a keyed hash. Its key must outlast every rotation and restore, and reach account services that have no tracker. Switching would replace every viewer's id and cache, and release every revoked user on processes that are not upgraded. This was not built. A key in the configuration would equal an opaque `sub`, which identity providers already offer as pairwise subjects, and would break every revocation if one process had another. An opaque `sub`, which the manual asks for, cannot be guessed.

**Tests.** `RevocationLimitsTest.peerIdDoesNotConfirmAGuessedSubject` is an expected failure.
