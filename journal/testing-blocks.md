# Testing verified blocks

A model that wrote none of [the code](blocks.md) tried to get wrong bytes from titles on servers and peers. It got none, and made two small finds, which are fixed.
The tests are in `system-tests/blocks`. They ran once or twice each, and pass with `--control`. On two shared cores they say nothing about speed.

| Test | What it tried | Result |
|---|---|---|
| `odd_sizes_and_seeks` | Files of 1 byte and with a last block of 1 byte. Pieces of 16,385, 49,999 and 2,000,000 bytes. Segments from 1 byte, some ending with zeros like padding. Six readers of random ranges | Exact. `publish` refuses an empty segment, and names it |
| `abandoned_reads_with_peers` | Readers that disconnect, a cache of 5 MB, a peer that is killed and a server that restarts | Exact, with 76 of 110 MB from the peer |
| `corrupt_blocks` | A server's file that is damaged after its check, and a peer that flips a bit in each piece | The blocks before the corrupt one arrive, and that one does not. Caches are exact, and only the corrupt peer's transfer is rejected |
| `damaged_trees` | A missing, truncated, damaged or other title's tree, before and after a viewer opens the title, also on a read-only directory | Exact. The other title's tree was never rebuilt: [blocks-1](bugs/blocks-1.md) |
| `withdrawal_during_partial_piece` | A withdrawal while a viewer holds part of a piece | After 61 s its blocks, the playlist and the tree get 410. A new viewer plays after the undo |
| `add_hashes_after_upgrade` | dc6fd203's cluster is upgraded. `add-hashes` is killed while it stages a tree, and then run twice | Records and title files are unchanged, and no staging file stays. Earlier passes, a running earlier viewer and an earlier cache work |
| `add_hashes_to_stored_data` | The frozen data of ec8b68cd and 33d20ae | Records are unchanged, titles play, and the stored cache is used |

Reading the code found [blocks-2](bugs/blocks-2.md), which needs a record that is over 4 s late, and so was reproduced with mock peers.

## Not tried
- DASH titles, the SDK's `openFile` under concurrency other than through `watch`, and corrupt blocks over QUIC or a relay.
- Passes of ec8b68cd and 33d20ae, whose processes are not part of a supported upgrade.
- Whether a tracker stops listing the corrupt peer. The tests check the viewer's rejection and its report.
