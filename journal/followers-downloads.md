# Followers' downloads under load

After a restore, 3,000 servers each need all 40,000 titles: 21 pages and 14 MB for each, and 42 GB in all. Without admission, that [never finished](bugs/catalogue-download-collapse.md).
Followers of 92c502a9 discard all pages after one failure and retry every second, so the trackers alone had to end the collapse.

## Admission

Only the chosen option was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Refuse pages beyond a number in progress | A download needs 21 admissions in a row, so an earlier follower never finishes |
| A queue in which later pages come first | It needs no state, but waiting requests use up the followers' 5 s, and a slow uplink queues pages in the kernel, where the priority does not apply |
| A slot for each download, kept between its pages | Chosen. A refusal is immediate, and happens before any signing |
| `Retry-After` from the length of the backlog | It would be minutes. A follower must poll every 5 s for withdrawals anyway, and a refusal costs less than such a poll, so it is a fixed 2 s |

A tracker has one slot for each 4 MiB of its response buffers: 32 at 2 GiB, and at most 64. Half as many again are reserved for account services, lists of revocations, and downloads that another tracker began. A slot ends 10 s after its last page, in case the follower has died.
Answers of up to 100 records or 250 revocations need no slot, so a current follower always learns of a withdrawal. One that waits for a slot learns of it [by datagram](bugs/withdrawal-backlog.md), and stays ready.

A refused follower asks the other trackers, and stays with the one that admits it. That spreads a fleet that has gathered on one tracker. Servers already shuffle their URLs at the start.
After a refusal by all, it waits 2 to 3 s, and then 2 to 5 s. Other failures keep the interval of 1 s, since a restored cluster delays registrations only briefly for the followers' reports.
At that interval, 3,000 followers sent the restoring trackers about 7,000 requests a second. So a tracker that fails over 200 polls a second adds `Retry-After` to every 503. In a fleet of that size, many still report within the delay.

## The cost of a page

| Option | Result |
|---|---|
| Cache whole pages | Any write moves the pages' bounds, and during an import every follower has another position |
| Cache each record's signed JSON | Chosen. The index makes a new object for each change, so keys that compare by identity need no invalidation |
| Compress | Digests and signatures are a third of the bytes and do not compress, and cores were scarcer than bandwidth |

## Resuming

A follower keeps the pages of an unfinished download, unless the trackers say that its cursor is in no history of theirs. It also drops them when another poll moves its position, because a tracker that is slightly behind could otherwise end the snapshot before that position.
A page from a tracker without a control leader used to void the whole download. Each page's history includes the previous one's, so only the first and the last must be current.

## Runs

`control/catalogue_downloads_collapse`: three real trackers on three cores, and 1,500 modelled followers that behave as those of 92c502a9. Other tests ran on the same machine.

| Build | Followers with the restored catalogue | Bytes a second |
|---|---|---|
| 92c502a9 | 24 after 240 s | 12 MB |
| This design | All after about 63 s | About 450 MB |
| The same, while other tests left the model 29% of its core | 732 after 240 s, and the test failed. `status` answered | 50 MB |

With 3,000 such followers and uplinks of 1 Gbit/s, `control/revocation_polls_exhaust_heap` gave all of them the list of revocations, and spread them 1,686, 784 and 530 over the trackers.
In `control/library_import_beside_fleet`, 1,500 followed the registration of 20,000 titles. No poll timed out, a batch took at most 2.7 s, and the status at most 1.5 s. Before the fix, 9 of the 40 batches or their reads failed, and the run was stopped after 400 s. Each figure is from one run.

## Other costs that grow with the catalogue

| Where | Outcome |
|---|---|
| The ids of all withdrawn and deleted titles, for a server whose credential is rejected | No longer copied for each request, and above 5,000 they need a slot |
| The withdrawn titles of a divergence, in every poll | They count toward a large answer |
| Locating a title on an origin copied the list of all servers, under the table's lock | It stops at the first |
| Changes by datagram | [Withdrawals overtake them](bugs/withdrawal-backlog.md) |
| `status`, the policy and the lists of titles | One pass for each request of an operator. Unchanged |
| The shards' content tags and log of states | One pass after a write, off the requests' path. Unchanged |
