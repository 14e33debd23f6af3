# reuse-2: a replaced title with a reused id stays outside the catalogue

Status: open

Found by a model that tried to break the renumbering of [K7](K7.md). Its successor had kept its id. Deleting the name left the replaced title's file on disk.

**Cause.** The returned successor counts as a reuse of the name.

**Left to try.** A record that is not current could be adopted without its history. With it, a second cluster's record could withdraw or displace production's title. There was no time to test this.

**Test.** `ReusedIdsTest.replacedTitleReturnsAfterASuccessorThatKeptItsId` is an expected failure.
