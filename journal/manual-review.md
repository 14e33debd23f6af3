# Reading the manual as a newcomer

A model that had not seen the code read README.md, docs/, web/README.md and the 0.4.0 changelog at f9c5b9fa8, and listed what it could not understand before it opened any other file.
It then rewrote those passages, and checked the unclear facts in the code and this journal. Passages that were clear were not checked.

## What was wrong

| Page | Said | The code |
|---|---|---|
| pieces.md | A ticket has 52 bytes | One with a window has 54. A datagram carries the window apart from the ticket, and no page said that a client must insert it before the MAC. Without it, the source refuses the ticket |
| protocol.md | The tables are in binary order | Several fields were not, and prose listed the exceptions. It now points to `messages.xml` for the order |
| protocol.md | Capabilities are 1, 2 and 4, called "bit 1", "bit 2" and "bit 4" | They are values, not bit positions, and 128 was missing from the list |
| lab-bytes.md | Results, without a release | They predate relays. The page now says that this release was not measured in that mode |

## What was unclear

| Kind | Before | After |
|---|---|---|
| Never defined | "A fresh echo", on which listing, hints and notices all depend | Its cookie matches, and its time is less than 15 s old |
| Never defined | Successor, control group, holdings, home shard, a file's head, a "path with frequent losses" | Defined in the terms, or at their first use |
| One word, several meanings | "Token": the credential's, and the send budget's. "Control group": the Raft group, and the users outside a rollout. "Subject": a user, and a ticket's field | The send budget has *credits*. The other two are "the others" and "user" |
| Compressed | "Join or repair; refresh; a server's heartbeat: While tokens last; 3; while tokens last" | One row for each kind of exchange, and a second table for retries after a timeout |
| Compressed | "Each peer's last 64 to 8,256 viewers. It recognizes earlier viewers only approximately, so four of those must report" | A section on bans, which names the Bloom filter |
| Compressed | Four rules about a stale withdrawal, in one paragraph | Four numbered steps |
| Compressed | "Each start and end minus the bound before it" | The rule, with an encoded example |
| Private terms | "A drill's server", "accuser", "fenced", "foundings", "levers", "informed server", "ladder" | "A server from a test cluster", "reports that ban a peer", `non-voting`, and so on |
| No structure | The changelog's 55 changes in no order, and its upgrade order spread over five paragraphs | Four groups, and six numbered steps |

## Length

Plain sentences added about 550 words to the 30,093. Cutting rules from the protocol would have paid for them, but a client needs every one.
Instead, about 800 words that need a checkout of the source moved to [CONTRIBUTING.md](../CONTRIBUTING.md): the modules, the replication tests and benchmark, random faults, and the JVM options of large lab runs.
So docs/ is shorter, but the documentation as a whole is not.

Nobody has written a client from the rewritten pages. `TestVectorsTest` and `system-tests/audit/check_wire.py` check only the vectors and the JSON example.
