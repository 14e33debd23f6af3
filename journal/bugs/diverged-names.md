# diverged-names: a diverged name gives the wrong title, or none

Status: fixed

Faults that a model found in the first version of [diverged histories](../diverged-histories.md). Each script is in `system-tests/divergence/`, and failed before its fix.

| Script | Fault | Fix |
|---|---|---|
| `lost_edition_outranks_later_publication` | A lost replacement outranked a publication after the restore, since a name's first title has version 0 | If both titles are current, the trackers' is the later one |
| `ended_withdrawal_stops_new_title` | A backup's withdrawal stopped a title that the lost history had published after deleting that one | Write ids prove the order |
| `unserved_successor_stops_name` | A lost successor that no server had ever had took the name | Followers store whether it was served, and the import adopts that |
| `import_ignores_equivalent_name` | A withdrawal missed the other history's canonically equivalent name | Both sides group diverged records by the normalized name |
| `second_loss_merges_deletion_and_successor` | One lost history's deletion and another's successor were adopted as one | A name with two last titles is a conflict |
| `repeated_publication_hides_ancestry` | 16 unchanged publications pushed out the write id of the deletion before them, which then stopped the title | Versions order a deletion that the ids do not reach. After 16 lost writes to a title that the trackers have, an import still reports a conflict |
| `second_founding_reuses_stored_id` | `publish` took the id of a stopped server's diverged title | It reserves those ids too |
