# alto-6: a follower quoted one resource's tag for another

Status: fixed

Found by a model testing maps and their connectors. An upstream added a numerical cost map with the same tag as its ordinal one. The follower applied the new map's patches to the old ranks, and published a map that never existed.

**Fix.** A tag is quoted only for its own `resource-id`.

**Test.** `UpdateStreamTest.tagOfAnotherResourceIsNotQuoted` failed before the fix.
