# Testing the fixes of title records, origins and imports

A model that had not written [these fixes](signed-origins.md) read them, and tested them on real processes. Each test had one or two cores of a machine with a load near 70 on 32 cores.

## Finds

| Bug | New since 92c502a9 | Before the fix | After it |
|---|---|---|---|
| [small-heap-catalogue](bugs/small-heap-catalogue.md) | Yes | 413 | 40,000 titles |
| [stalled-report](bugs/stalled-report.md) | Yes | 6 of 20 titles imported | 20 of 20 |
| [move-hides-servers](bugs/move-hides-servers.md) | No: 50 of 50 there | 21 of 50 descriptors without a server | 0 of 50 |
| [unreachable-shard-location](bugs/unreachable-shard-location.md) | No: 503 there too | 503 | 200 |

Each cell is one run. The three new scripts passed with `--control` before the fixes, and the three new JUnit tests fail without them.
The first fix also changes `CatalogueLimitTest`: its heap is twice the table, not three times, which gives the same limit.

## The large import

`divergence/large_import_survives_failover` had failed once with these changes: its import was killed at 200 s, and 30 of 690 descriptors got 503.

| Build | Result | Imports | Refused descriptors |
|---|---|---|---|
| 92c502a9 | Failed | 129 s and 33 s | 41 of 516 |
| With the four fixes | Passed | Two errors, then 140 s | 0 of 1,189 |

So the 503s are no regression. Their likely cause is that the account service has not cached every title when the trackers are erased: in the second run, its file had 2,502 of the 3,000 shortly before. Titles that were never located go before retries, and the test adds 37,000.
One import now covers all reports and waits up to 20 s more, so on slower cores it can again exceed the harness's 200 s.
One of the two errors was "concurrent writes conflict": on starved cores, reports can keep an import from committing. It can be repeated, as the runbook now says.

## What held

`origins/move_is_imported_across_releases` is new, and passed at once. A follower of 92c502a9 reports a lost move without URLs, and an upgraded one supplies them later.
These passed after the fixes: `origin_hides_reachable_server`, `stale_tracker_reverts_origin_move`, `faulty_successor_expires_only_copy`, `undo_offers_replaced_edition`, `name_returns_without_control_quorum`, `removed_tracker_hides_servers` and `drill_server_joins_production`.

## Review

| Subject | Verdict |
|---|---|
| Changed tests | As strict as before. `TitleCopierTest`, `EquivalentNamesTest` and `MockTracker` have a further argument, and the others only gain calls |
| [Unreported writes](lost-writes-limits.md) | Holds. A write that changed nothing, or preceded a deletion, leaves the state that a single history would have |
| Writes that only absent followers have, reused ids, removed keys, and revived reports | Holds: the running processes cannot tell the two runs apart, or cannot trust the record |
| 16 lost writes | A fix is left, which is longer ancestry. [runbook-4](bugs/runbook-4.md) said "fixed", and is now open |
| Slow clocks | A fix is left. [reported-withdrawal](bugs/reported-withdrawal.md) said "fixed", and is now open, with an expected failure |
| [peers-5](bugs/peers-5.md), [probe-5](bugs/probe-5.md) and [catalogue-14](bugs/catalogue-14.md) | Holds. Any other answer would break a promise in a run that looks the same, so none has an expected failure |
| [accepted-typos](bugs/accepted-typos.md) | Holds. `--print-config` now says what it checks |
| "Both commands wait while followers send a large report" | Was false with `--title`: stalled-report |
| A location without servers when no shard answers | Gave a wrong 503: unreachable-shard-location. Without any shard leader, an uncached title on an origin still names no server, since nothing knows one |

## Leads that were only read

- A moved title enters the log of title states that servers scan when their polls fail. Moving a whole library adds 400 pages to that scan.
- If an application signs URLs that the account service could also read, a missing or changed file on that origin is no longer reported.
- A replaced title takes a discarded file by a hard link, which some file systems lack.
- After an import without URLs and a second one with them, a follower that saw only the first and then gets a snapshot may report the earlier origins.
- Until the decision, an account service with a lost move gives its URLs, even if the title has moved again since the restore.
- `--follower` does not wait for a follower whose records others have already reported.
