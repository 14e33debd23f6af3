# catalogue-12: a withdrawn title keeps playing while its shard is cut off from the control group

Status: fixed

Found by a model testing the catalogue. Two of five trackers lost their connections to the control group and kept a shard's quorum. Viewers delivered
20 of 20 pieces from 64 to 128 s after the withdrawal.

**Cause.** `TitleGrant` took any leader's reply for proof that the title was not withdrawn, and put off its check with the account service. The leader
answered from a copy of the catalogue of any age.

**Fix.** The reconciler passes the copy's confirmation age with each policy. From 10 s on, replies have `is_catalogue_stale`, and the viewer does not count them.
The age travels with the policy, so a reconciler that hangs also flags the replies. With at most 40 s between a viewer's checks, that is within 60 s.
An HTTPS exchange that is refused before the catalogue is consulted is flagged too. Stopping stale shards was not tried: trackers must serve without the control group.

**Cost.** A flagged datagram has one more fixed byte, which older readers skip; other replies are unchanged. While the control group is down, every viewer
asks the account service every 30 to 40 s, as in an outage of all trackers. A viewer with an older SDK ignores the flag, and plays until it renews its pass.

**Tests.** `DataPlaneTest.repliesAreFlaggedWhileThePolicyIsUnconfirmed`, `ViewerAccessTest.replyWithAStaleCatalogueDoesNotPostponeTheWithdrawalCheck`; `CodecTest` generates the flag.

Both tests fail with the fix removed. In two runs of the reproduction, the viewers delivered 0 of 20 pieces from 64 to 128 s.
