# An audit after explicit founding and the new fetch logic

**Problem.** Founding, passes and the viewer's fetch logic were all replaced. The [fault audit](../system-tests/audit/README.md) predates them: it presented only id passes, checked no catalogue write, and never ran the SDK.
An auditor who wrote none of the product extended it, and ran it with new seeds.

## What was added

| Addition | Why this way | Can it fail? |
|---|---|---|
| Content passes for three viewers in four, and passes for other content | The rest keep id passes, which upgrading clusters still see | `audit_mutations` changes the tags. With seed 4104 it detected all 23 mutations |
| One operator who registers, withdraws, restores and deletes titles through random trackers, repeats old requests, and reads after each | The model keeps every history that the responses allow, since a timed-out write may take effect later | `audit_mutations` drops a withdrawal and a registration |
| `playback_audit`: six SDK viewers that seek, six peers, three servers and one tracker | Real bytes, compared with the original file. It also runs against dc6fd203 | Each of its seven checks fired on an altered history, in a manual trial |

**Wrong guess: faults on loopback test the fetch logic.** The first playback run had no late piece in 645, because a transfer took milliseconds and few faults met one. With downlinks of 6 to 100 Mbit/s, 6 to 11% were late.

## Runs

All processes were real, on a shared machine: three cores for a tracker audit, and two for a playback audit. Background viewers come from the lab, whose transfers are modelled.

| Test | Seed | Commit | Load and faults | Checked | Violations |
|---|---|---|---|---|---|
| `extended_audit`, before the additions | 4101 | 9caafc8b | 500 viewers; 19 faults | 238,930 exchanges, 30,145 lists, 16,106 audits of holdings | 0 |
| `extended_audit` | 4102 | a9370fa0 | 400 viewers, 2,971 in the background; 13 faults | 183,935 exchanges, 24,624 lists, 11,736 audits, 1,232 admin writes | 23, all the audit's own |
| `extended_audit`, 4 trackers | 4103 | a9370fa0 | 400 viewers and the background; 9 faults, 6 of which take a quorum | 135,099 exchanges, 11,552 lists, 5,754 audits, 267 admin writes | 0 |
| `extended_audit`, 5 trackers on five cores | 4105 | 9c66e18d | 500 viewers and the background; 14 faults | 155,355 exchanges, 17,130 lists, 8,308 audits, 616 admin writes | 0 |
| `extended_audit` | 5102 | 3f319748 | 400 viewers, 3,121 in the background; 11 faults | 144,935 exchanges, 17,172 lists, 7,103 audits, 767 admin writes | 1, the audit's own |
| `audit` | 5103 | 3f319748 | 400 viewers; 9 faults | 139,732 exchanges, 10,788 lists, 7,857 audits, 401 admin writes | 0 |

No list named a source that had been silent for more than 14.9 s. With a quorum that clients could reach, no shard went more than 1.5 s without a list.
Seeds 4103 and 4105 ended before the lab's report, so their background of 3,000 and 5,000 viewers was not counted.

3f319748 is the final product, apart from c83abf69, which changes only `status`, and bd5bb85f, a fix for static analysis. Neither was audited. On it `audit:rolled_back_disks`, `extended_mutations` and `check_wire` passed too; the first also reported lost admin writes, as it should. `audit_mutations` was not repeated.

In seed 4102, 22 lists gave copiers a peer of the background, which the checker does not know. The other was a pass for other content under a withdrawn title's id, which got `NOT_GRANTED` where the checker expected `TITLE_WITHDRAWN`.
The product was right both times. Copiers now skip the background's titles, and such a pass must get either refusal.

Seed 5102 failed for the same reason, with a forged pass. Trackers read the first bytes of its MAC as a tag, and compare the content before the withdrawal. The viewer was refused, so no promise was broken, but the checker again expected `TITLE_WITHDRAWN`.
With forged passes treated as passes for other content, the same history has no violation.

| `playback_audit`, seed | Commit | Faults | Pieces | Late | Longest read | Rejected transfers | Violations |
|---|---|---|---|---|---|---|---|
| 11, unshaped | 9caafc8b | 11 | 645 | 0 | 2.5 s | 3 | 0 |
| 12 | a9370fa0 | 13 | 639 | 39 | 6.9 s | 9 | 0 |
| 12 | dc6fd203 | 13 | 650 | 43 | 6.4 s | 8 | 0 |
| 13 | a9370fa0 | 13 | 680 | 45 | 5.7 s | 10 | 0 |
| 5104 | 3f319748 | 13 | 694 | 73 | 6.3 s | 12 | 0 |

One run of each cannot tell the two fetch logics apart. Seed 5104 had the most late pieces; it ran beside the whole system suite, and was not compared with dc6fd203.
In seed 12 the two viewers with 6 Mbit/s had 29 of the 39 late pieces, since a piece alone takes them 2.7 s.
The longest read followed a seek beside two paused servers. The prefetch of the next piece shared the link with the awaited one, and finished first.

## Promises

| Promise | Covered by | Not covered |
|---|---|---|
| Hash | Corrupt peers, also when they stall within a piece; damaged caches; refetches from another source; bans after two accusers | A corrupt server or manifest |
| Slots | Every lease against its source's slots in each cell; leaks; peers' concurrent uploads | Servers' concurrent uploads; clock drift |
| Maps | Versions by viewer, shard and push | A real viewer's restart; a restore |
| Reports, silence | Power loss on all trackers; empty, old and full disks; pauses; silences of up to 300 s | Corrupt disks |
| Live source | No empty or wrong list; explicit refusals; each piece within 14 s beside one intact server, also without tracker and account service | Overload at three times the capacity, where the suite has expected failures; more than three servers; NAT for real viewers |
| Access | Invalid passes, passes for other content, ticket subjects; withdrawals on trackers and real viewers within 60 s | Withdrawals on followers that are cut off; expiry; key rotation |
| Admin writes | Acknowledged registrations, withdrawals, undos and deletions are in every later read, and take effect at most once; levers and their undo | Replacements; lost histories and divergence, which `LostHistoryTest` and the system tests of `restore/` cover |
| The 4 s deadline | Reported above | Not judged during faults |
| The three required failure scenarios at scale; ALTO; the upgrade | | Not audited |

## Finds

The runs found no violation by the product. The [review of changed checks](replaced-checks-review.md) found one wrong answer: an import left content available that a lost history had deleted under another id. It is fixed.
