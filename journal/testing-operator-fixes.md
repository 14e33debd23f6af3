# Testing the fixes to the operator's tools

A model that had not written these fixes followed the manual, then read and tested them. It found four bugs, all now fixed.

| Bug | Kind | Since |
|---|---|---|
| [status-after-remove](bugs/status-after-remove.md) | `status` fails after a runbook procedure; clock witnesses are lost | These fixes |
| [replaced-title-degrades](bugs/replaced-title-degrades.md) | A false alarm for 24 hours | These fixes |
| [gateway-udp-ready](bugs/gateway-udp-ready.md) | False readiness | 92c502a9 or earlier |
| [repair-damaged-header](bugs/repair-damaged-header.md) | An incomplete fix | 92c502a9 or earlier |

## From the archive, by the manual

Each machine was a network and mount namespace with the manual's address and paths. There was no systemd: the units passed `systemd-analyze verify`, and their `ExecStart` ran as an unprivileged user with `STATE_DIRECTORY`. So their sandbox and the timer were not tested. nginx was the CDN and the JWKS server, under a private authority.

| Step | Result |
|---|---|
| Build, install, secrets, three trackers, `cluster init`, a map | As written. The build runs npm, which the page did not say |
| Server, account service with a login, `publish` of a file and from the CDN, `watch` of the latter | As written |
| Gateway, certificates, a page in Chromium | `active`, and playing. The table of ports lacked the gateways' UDP |
| Rollout, Prometheus, `report savings` | As written; all six targets were up |
| Backup, loss of all disks, restore, `policy import`, `title add-hashes` | As written. A `peers off` written seconds before the loss was not reported, presumably since followers poll every 3 to 5 s; one written 8 s before was reported |
| Add, restart, drain and resume trackers; `shard grow`; `node recover` and two new trackers | As written |
| `node remove`, then stop the process | **`status` failed.** It passed on all three members when repeated after the fix |

## What held

- `status` and the gateway's and server's `/readyz`, polled about once a second throughout. `is_ready` is false for moments while replicas move, and for 2 s after `withdraw-title --undo`, until servers report the title again.
- With two of four trackers cut off, `peers off` and `rollout` reached both, also when the command asked those first (21 s).
- A renamed ISP and PID kept their settings, also when renamed back, and when the setting was a lost write after a restore.
- A tracker with both identity files zeroed was ready 8 s after it was killed.
- A changed piece and a truncation were repaired on a disk without space for a second copy.
- `cluster init --timeout` 8 and 3 ended after 9.7 s and 3.9 s beside a paused seed, and a repeat restored the backup.
- During an upgrade from 92c502a9, policy commands exited with 0 through old and new trackers, and the old `status` read the new one's answer.
- The workaround of [alto-16](bugs/alto-16.md): 401 without it, 200 with it.
- With the four fixes, eight system tests of these areas passed, among them `operations/manual_gives_pages_that_use_peers` and `field/wrong_clock_beside_dead_tracker`.

## Review

With ten fixes disabled in the source, the new or changed tests failed in `FleetTest` (three), `TitleCopierTest`, `DataDirectoryTest`, `SeedsTest` (two), `TlsFilesTest`, `TitleSourceTest`, `FoundingClientTest` and `ClockProbeTest` (two). `cut-off.test.yaml` fails with the earlier alerts.
`PolicyNamesTest`, `RelayedPolicyTest` and `TrackerContactTest` test new classes alone; their use is covered by `FleetTest` or by system tests.

| Change or claim | Verdict |
|---|---|
| `FleetTest.deadServerDegrades...` | Stricter: it asserted the bug, and still ends with exit status 0 |
| `ServerOperationTest.foundNewCluster` | A wait in the set-up, whose old condition was the bug. No assertion changed |
| `ClockProbeTest.rightClockIsNotBlamed...` | Weaker than the expected failure that it replaces: the right tracker still leads nothing. The argument holds, since it would refuse credentials with the majority's time, and its message names the wrong clocks |
| `OpenApiChecker` exempts `PUT /v1/policy/relayed` | Sound: it commits nothing, and its revision orders repeats |
| `TlsFilesTest`, `SeedsTest` | Stricter |
| A title that no server has ever held leaves the exit status 0 | Harmless: `status` names it, a critical alert fires after a minute, and the manual claims no more |
| Addresses that move to an existing ISP follow its setting | Harmless: the setting is an ISP's, and a name that disappears gives a warning. The runbook now says so |
| A gateway without UDP passes `/readyz` | A bug; fixed |
| The runbook: "the command sends them the policy itself" | False for `withdraw-title`, `subject revoke` and `title split`, which are in its table; corrected |
| second-format and alto-16 stay open | Stated correctly, each with an expected failure |

## Untried

- A repair in place of an unreadable sector. By the code, the read fails before the piece is rewritten, so it needs space for a second copy.
- A cut-off tracker that restarts loses a relayed policy. The command warns of it, but has exited with 0.
- Wrong clocks on real processes, beyond the author's system test; a founding that is killed between reservation and commit.
