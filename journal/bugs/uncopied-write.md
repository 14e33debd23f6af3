# uncopied-write: a write that only the trackers have is lost with all their disks

Status: open

Found by a model reading the journal, and reproduced in a test. A revocation, a policy write or a catalogue write that follows the last backup, and that no follower has stored, is gone after a restore, and nothing reports it.

**Cause.** Every copy was destroyed, so no process can know that the write existed.

**Fix.** None is possible for the loss. Refusing a write until a follower has it would make a revocation or a withdrawal impossible while the followers are down, and a failure after the commit would not undo it. Waiting for a follower would only move the case, since its disk can be lost with the trackers'. The window is one poll, at most 5 s, while any follower runs. Followers of release 0.4.0 store no policy writes.

The commands claim no more than is true. `subject revoke` says "revoked on the trackers, and no other copy is confirmed", warns, and has `is_stored` in its JSON. It exits with 0, since the revocation is in force and as durable as any other write. It and `withdraw-title` name each follower that has not [stored](unstored-confirmation.md) the write.

**Tests.** `RevocationLimitsTest.revocationThatNoFollowerHasSurvivesTheLossOfAllTrackers` is an expected failure.
