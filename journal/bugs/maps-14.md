# maps-14: `--max-groups` counted nested prefixes twice

Status: fixed

Found by a model testing maps and ALTO. An AS with a /16 and both halves outranked one with 50% more addresses.

**Cause.** The sizes of a group's prefixes were summed.

**Fix.** Each address counts once, for the group with the longest matching prefix.

**Rejected.** `PrefixTable` flattens prefixes already, but holds groups in 16 bits, and a routing table has more ASes.

**Test.** `PrefixImporterTest.nestedPrefixesCountOnceForTheSizeOfAGroup` failed before the fix.
