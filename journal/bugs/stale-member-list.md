# stale-member-list: a removed tracker makes servers and account services forget the cluster

Status: fixed

Found by a model [testing the operator's tools](../testing-operations-0.5.md). Tracker 1 died, and all three founders were then replaced as the runbook says. The running server and account service learned of trackers 4 to 6, and confirmed a withdrawal through them. Those trackers were then down for 25 s, and the machine of tracker 1 booted meanwhile.

Tracker 1 was shut down again, and the cluster became ready. The account service never returned to it, and answered 503 for a newly published title. In two of four runs, both followers also still granted a title 60 s after its withdrawal; `withdraw-title` did name unconfirmed followers. In the other two, the withdrawal bound, probably through the shards' datagrams to the server.

The runbook says that running followers learn of new trackers, and asks for a live one in `trackers.urls` only for their restart.

**Cause.** `GET /v1/trackers` answers from an unconfirmed copy of the layout, without a version. `TrackerDiscovery.adoptMembers` replaces all learned URLs by the latest answer, so one answer from a stale tracker drops every current member for good. Web gateways use the same class.

**Fix.** The response says whether the control leader has just confirmed the copy. Any other list only adds URLs. See [stored layouts](../stored-layouts.md).

**Cost.** Until the trackers are upgraded, a follower keeps the URLs of removed ones.

**Tests.** `control/removed_tracker_replaces_member_urls` and `TrackerDiscoveryTest.onlyAConfirmedListRemovesLearnedUrls`.
