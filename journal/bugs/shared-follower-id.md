# shared-follower-id: one account service confirmed for another with its host name

Status: fixed

Found by a model testing the operator's tools. Of two cloned hosts, one was cut off and kept granting a withdrawn title. Neither `withdraw-title` nor `status` named it.

**Cause.** The follower id is the host name and the listen address, and the trackers kept one confirmation for each id.

**Fix.** Each start draws an instance id, and the trackers keep a confirmation and an address for each instance. Its [registration](former-instance-after-restore.md) replaces the instances that the service has stored as its earlier starts, or without such a file the older ones at its address. One that was replaced wrongly registers again with its next poll.

A stored id or the machine id would be cloned with the image. The address alone fails behind a proxy, and changes with a container's restart.

**Cost.** Every start is now a registration, which delayed the first poll enough to fail `FirstDescriptorTest`, so a service waits up to 2 s for that poll before it listens. A service that returns at another address without its files leaves an entry for 7 days, or until `catalogue forget`. A cut-off service can still be replaced wrongly, by a namesake that registers meanwhile with a copy of its current files, or with none and from the same address.

**Tests.** `FollowerConfirmationTest.accountServiceDoesNotConfirmForAnotherWithItsId`, `catalogue/equal_host_names_hide_account_service`.
