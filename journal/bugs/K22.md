# K22: an account service without trackers issues passes for a withdrawn title

Status: open

From the journal of [title grants](../title-grants.md), which called it unavoidable: the service cannot tell a partition from a total outage, in which viewers must still play. Viewers that reached only the service kept playing from their caches.

**Fixed where a server knows.** The servers can tell. When its catalogue is over 10 s old, `WithdrawalProbe` asks [3 to 32](probe-3.md) servers of a requested title, at most every 5 s, for a piece that cannot exist. That takes no slot, and gets 410 from a server that knows of a withdrawal. The service then answers 410 until the same server says otherwise, or a current tracker answers. Failing closed after a timeout would have ended all playback in an outage.

**Open where none does.** If no server that the service reaches has heard of the withdrawal, it issues passes without a time limit. Everything that it sees is then the same as in an outage without a withdrawal, in which it has promised to issue them, so no fix can keep both promises. Stop such a service. Test: `TitleLifecycleTest.accountServiceThatReachesNobodyWhoKnowsRefusesAWithdrawnTitle`.

Two more models checked that argument, and it stands. It does not cover a title with over 32 servers, or a service that probes so many titles that it asks only three of each: a sample can miss the few that know. The other way out is on the writer's side: a withdrawal could fail unless every account service confirms it. Trackers have no list of those services, and one dead service would block every withdrawal. The same holds for a server that reaches only trackers without the withdrawal, except that its passes expire within an hour. Servers that reach only the datagram ports now know of withdrawals whatever the size of the catalogue ([delivery-2](delivery-2.md)).

The first version of the probe had two faults of its own: [delivery-7](delivery-7.md).

**Cost.** During an outage a descriptor can wait 500 ms for a probe. The load was not measured.

**Test.** `TitleLifecycleTest.accountServiceRestartsWithoutTrackersAndLearnsOfAWithdrawalFromServers` fails without the probe.

**Narrowed: the sample.** A server's answer now says how long ago a tracker confirmed its states. That holds for all of its titles, so every probe also asks the server with the latest confirmation, once any probe has found it. The sample of 32 moves through the servers in order instead of at random: a title in steady demand reaches 192 servers a minute while the rate allows. Asking all was rejected, since each server costs a TLS connection and a thread, and in an outage of all trackers none knows anything. `WithdrawalProbeTest.serverThatReachesTheTrackersIsAskedAboutEveryTitle`, with 200 servers, fails without the preference.

**Reported.** Each poll of the catalogue names its follower and the position that it enforces, and a follower polls again within a second of a change. So `withdraw-title` and `status` name those that have not confirmed. A follower confirms only what it [has stored](unstored-confirmation.md).

**Revocations** take [the same paths](../revocation-paths.md), and `subject revoke` names the same processes. The same case stays open: `RevocationLimitsTest.accountServiceThatReachesNobodyWhoKnowsRefusesARevokedUser`.
