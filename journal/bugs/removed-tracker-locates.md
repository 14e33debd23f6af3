# removed-tracker-locates: a removed tracker says that titles have no server

Status: fixed

Found by a model testing storage. A dead tracker was removed, and its host booted again. The account service still had its URL, and got locations without servers from it, so titles did not open.

**Cause.** A removed tracker follows the control table, and so looked current, but only members are told the shards' leaders.

**Fix.** A removed tracker answers admin requests with status 503, so clients move on. It still answers `status` and the list of members.
A map push counted the disk of such a tracker, or of one with a duplicate id, toward its majority. The commit now checks that the publisher is a member.

**Cost.** A command whose only URL is a removed tracker's fails, and says why.

**Tests.** `MetadataDurabilityTest.removalAndStatusWaitForTheCopiesOfANewTracker`, `control/removed_tracker_hides_servers` and `maps/removed_tracker_counts_its_disk`.
