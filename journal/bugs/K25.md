# K25: servers and titles are lost to viewers during a tracker outage

Status: open

From the journal of [the server search](../sequential-search.md). One part is fixed, and the other wherever a title has a second server.

**Fixed: an account service that restarted during an outage could open no title,** because its cache was in memory. It now stores the catalogue and the locations in its state directory. The catalogue is needed too, so that a restart forgets no withdrawal; one from while it was down comes from the servers ([K22](K22.md)). The first version loaded only locations that the stored catalogue confirmed, which would have dropped a title published within the last poll interval. Such a location is now kept until a current tracker contradicts it.

The cost is two files, and that a restarted account service also returns its records to an empty cluster with the same keys and `cluster_id`. `TitleLifecycleTest.accountServiceRestartsWithoutTrackersAndLearnsOfAWithdrawalFromServers` fails without the fix.

**A server that changed its address during an outage was lost until a tracker returned.** Only trackers hear from servers, so a fix needs a second registry, such as servers that report to the account services.

That was tried and removed. While its catalogue was not current, the server posted its address to an account service every 2 s, with a pass from its access keys. The service adopted it if the key fingerprint was the known one. On real processes without a tracker (1 run), a new viewer played from the new address, but a second account service still gave the old one.

The server knows no account service, so the prototype needed a new setting, and fixed nothing for an existing configuration. It would have to reach every instance behind the public name and the operator's login. It also let any holder of the access keys misdirect any server's viewers, through the public listener. 
A second attempt (350 lines) removed those three faults. Each account service subscribed at every known server's piece port, and the server stored the subscribers. After a move it posted its new port to each, signed with its TLS key. On real processes with two services and no tracker (1 run each):

| Layout | Result |
|---|---|
| Servers can reach the services' listeners | Both named the new address, and a new viewer played |
| Only a login proxy can, as [delivery.md](../../docs/delivery.md) requires | Neither did, and `watch` failed |

It was not kept. It fails in the second layout, where no message can pass: the server cannot connect to the service, which does not know where to connect. And a server can verify only an access pass, so the access keys, which may only fetch titles, could displace subscriptions and make a moved server send requests.

**Fixed by a third attempt, through other servers.** It uses only connections that already exist: servers copy from each other, and an account service without trackers asks them about withdrawals.

1. Each server stores the eight nearest other servers of one of its titles, and renews them within 10 minutes (`AddressAnnouncer`).
2. A process that has not yet reached a tracker sends them its id and port every 5 s. They keep those for a minute, with the request's source address, and add them to their answers to account services.
3. A service adopts an address only if the server's known key answers there, and the previous address does not answer (`MovedServers`). So a holder of the access keys can neither displace a live server, nor aim the service at a third host.

The cost is a small file, and a lookup at the trackers for each server every 5 to 10 minutes, more often after its start. A report reaches a service once it asks one of those eight servers, which can take minutes in a fleet of hundreds. That size was not run.

**Open.** A server whose titles have no other live server has nobody to tell: it cannot connect to the service, which does not know where to connect. The same holds if it has never reached a tracker with this release, if its address changes without a restart, or if NAT gives its outgoing connections another address than its listener. A dual-stack server announces only one family.
Keep servers' addresses during an outage.

**Tests.** `MovedServerTest` has a tracker, two servers and an account service, and `MovedServersTest` the checks. `ServerOperationTest.descriptorNamesTheAddressThatAServerTookDuringATrackerOutage`, with one server, is the expected failure.
