# Testing the operator's tools

A model tested commit 02435dd3 as an operator, by the runbook and docs/maps.md. Every run used the real programs as separate processes on loopback, mostly with one core for a whole cluster.

## Bugs

| Bug | Kind |
|---|---|
| [recovery-on-removed-tracker](bugs/recovery-on-removed-tracker.md) | Loss |
| [stale-member-list](bugs/stale-member-list.md) | Security: a withdrawal may not bind, and new titles cannot start |
| [returned-revocation](bugs/returned-revocation.md) | Wrong answer |
| [stored-upstream-url](bugs/stored-upstream-url.md) | Security, minor |

The first two have one root with removed-tracker-locates: a tracker that was removed while it was down does not know it, and answers from its old layout.

## What held

Each row is one run unless it says otherwise.

| Area | Tried |
|---|---|
| Map changes | 900 random pushes, merge patches, JSON patches, reverts, feeds and pushes of exports, with four SIGKILLs. At about 60% of the accepted changes, the export was compared with a model, and `/alto/` with an RFC 8895 client and a second cluster that followed the first. All agreed, and no feed changed a cost between ISPs |
| Policy on changing maps | 118 random maps of 1 to 36 PIDs, with costs from 0 to 1e22, each with a drained PID, an ISP without peers and a blocked peer. No list of 15 viewers named an excluded source. The 29 refusals were of unmapped viewers while every server was drained and every ISP's peers were off, as [unmapped-peers](bugs/unmapped-peers.md) intends |
| A map of 6,000 PIDs on 2 GiB | On one tracker: push, a feed, network patches, `diff`, `revert`, `backup`, restore, `export` and a push of the export |
| Heap | Four followed feeds of 10,000 PIDs were refused beside that map's size. One such feed was refused on 512 MiB in three runs. Sparse operator's maps of 10,000 PIDs fit in 2 GiB |
| Keys and certificates | With TLS and a login: a key rotation without the wait, the renewal of the trackers' certificate, a restore of a backup from before both, and an import. A playing viewer had no wrong or late read. The lost withdrawal and revocation came back |
| `node recover` | From a drained, non-voting survivor, with a followed map and an import; with a non-voting replica beside a current one; through a stale member that did not know a running tracker; and with the loss of a `shard grow`, which could then be repeated |
| Upgrade from dc6fd203 | With a followed map, a feed, a pinned split, added shards and six policy settings. Following and backups worked at each step, and the settings were unchanged. Backups from before and during the upgrade were restored |

## Untried leads

- A stale, removed tracker answers `status` with a lost quorum while the real cluster is healthy on other nodes. That invites `node recover`, which would then create a second leader of the same founding.
- stale-member-list may need no outage. Followers also rotate through their URLs during an election of the control group. One rolling restart beside the removed tracker did not delay a withdrawal, but that run did not check new titles.
- The limit on feeds' PID pairs is checked only after the matrix has been allocated: 400 MB for less than 1 MB of JSON. A control leader whose heap is full of viewers may exit, and so would each next one.
- `MapPublisher.readRecoverableVersion` waits 2 s for a peer to activate a staged version. With a large map, a recovery may publish the version before it.
- `cluster init --from DIRECTORY` lacks the writes of the last second before a SIGKILL, although the directory's log has them.
- With a cost table that has no row `*,*`, `@other` gets the default diagonal, so its members count as near each other.
- Not run: the alerts in Prometheus, the units under systemd, `map import`, `follow` over TLS, web gateways during a key rotation, and any of these procedures under load.
