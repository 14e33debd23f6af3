# reuse-2: a replaced title with a reused id stays outside the catalogue

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). Its successor had kept its id. Deleting the name left the replaced title's file on disk.

**Cause.** The returned successor counted as a reuse of the name.

**Fix.** A replaced title is renumbered also then, but as detached: without its history, and never served by name. It may be a second cluster's, whose history could withdraw or displace production's title. It expires, or is deleted with its name.

**Tests.** In `ReusedIdsTest`, `replacedTitleReturnsAfterASuccessorThatKeptItsId` and `anotherClustersReplacedTitleLeavesTheNameAlone` fail without the fix. It was not run on real processes.
