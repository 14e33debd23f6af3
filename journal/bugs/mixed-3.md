# mixed-3: a viewer of a reused id ignores the withdrawal of its republished name

Status: fixed

Found by a model that tried to break the fix of [reuse-3](reuse-3.md). The library was published again on empty trackers, in another order. The viewer still delivered the title 90 s after its withdrawal.

**Cause.** A title whose name is in use is not renumbered, so nothing linked the name to its former id.

**Fix.** Trackers store the id and name of each returned record that collides. While that name is withdrawn or deleted, the id is treated as in reuse-3.

**Test.** `ReusedIdsTest.stateOfARepublishedNameCoversItsFormerId` fails without the fix. In the reproduction, the viewer stopped after 35 s.
