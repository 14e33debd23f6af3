# removal-loses-manifests: replacing the trackers loses the manifests of titles on origins

Status: fixed

Found by two models, testing storage and origins. They added three trackers, waited for `/ready`, and removed the three old ones. Of 10,000 manifests, about 9,000 were then on no member, and those titles did not open.

**Cause.** A node was retired once it had no replica and the others had the current map. A new tracker copied 35 to 80 manifests a second, one at a time, and nothing waited for it.

**Fix.** [One rule for these files](../file-copies.md): the control leader retires a node only after every remaining tracker has completed a pass that does not count that node's copies, and `/ready` waits for the first pass. Twelve files are fetched at once, with one sync of the directory for all. `node remove` prints what is missing when it times out.
It also no longer takes a node for removed because a tracker that is behind does not list it.

**Cost.** A removal lasts as long as the copying.

**Tests.** `CopyPlanTest`, `MetadataDurabilityTest`, `DrainCompletionTest`, `origins/removal_loses_manifests`, `origins/node_removal_loses_manifests` and `origins/random_replacements`.
