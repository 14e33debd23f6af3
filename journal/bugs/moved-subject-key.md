# moved-subject-key: undoing one revocation released another revoked user

Status: fixed

Found by a model testing the login. Two subjects shared a hash, and both were revoked. After the first one's undo, servers and trackers accepted the second one's pass.

**Cause.** The second subject had moved to another key. That key counted as revoked only while both revocations were in force, but its ids stayed valid.

**Fix.** A subject has exactly two keys, and its revocation always covers both. Tracking which subjects have moved would need a record of every past revocation on every follower.

**Cost.** A revocation now gives another user a new id with probability 0.07 instead of 0.04, at 10 million users. A user is refused wrongly if others' revocations cover both keys: 6 in a billion with a full list.

**Tests.** `RevokedSubjectsTest.movedSubjectStaysRevokedAfterTheOthersUndo`, `access/undo_releases_another_revoked_user`.
