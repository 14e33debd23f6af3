# Origins in the signed record

**Problem.** A title's origins were a key beside its record. A move changed no version, no follower stored it, and no signature covered it. So a restore reverted it unreported ([lost-move](bugs/lost-move.md)), an import left it out ([import-drops-origins](bugs/import-drops-origins.md)), and a stale tracker undid it ([stale-origins](bugs/stale-origins.md)).

**Design.** The record that followers store has the origins. Their digest is signed, and is also the prefix of the signature: `DIGEST.MAC`. A move increments the version. The table keeps its keys, so tables and backups of 92c502a9 need no rewriting. A follower whose file lacks origins fetches one snapshot, at the pace of a key rotation.

| Option | Why not |
|---|---|
| Origins in `TitleRecord` | `title list` and every log of a record would show tokens. A follower of 92c502a9 drops unknown fields, so each of its reports would fail the signature |
| A second signature for the origins | Such a follower drops that too, and an import could not tell that the title had origins |
| The URLs inside the signature, which it keeps | It sends 500 records in a request of at most 1 MiB, and origins can have 32 kB |
| A move sets the version to the time | A move after a restore would outrank a lost withdrawal in viewers' caches, as an undo does |
| A new feature version | It would pause admin writes during the upgrade. A move through a tracker of 92c502a9 only lacks the increment, and write ids still order it |
| Followers store manifests too | 32 bytes a piece on every server, about 1.3 GB for 40,000 titles of 1,000 pieces, for a file that `publish` can compute again |
| The import reads the origins itself | It needs each origin's credentials, and could download terabytes unasked. It prints the command instead |

**Costs.** Every follower keeps the URLs in memory and in its file, which only its user can read. A page of a poll ends after 1 MiB of origins, and a report has at most 250 titles with origins.

**Limits.** An import cannot name the URL of a title that only a follower of 92c502a9 has; it prints `URL` in its place, and a later report from an upgraded follower supplies it. A record that a tracker of 92c502a9 signed does not show that it had origins.
