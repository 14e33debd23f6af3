# fork-1: a merge gives a title an id under which its servers have no file

Status: fixed

Found by a model testing the merge of foundings ([control-1](control-1.md)). The second founding had renumbered one of the first's titles, to an id that the first used meanwhile.

**Cause.** The merge renumbered the title again, and replaced its first id by the second's.

**Fix.** The merge identifies it by its first id, which it therefore keeps. A server renames its file back.

**Test.** `FoundingIdCollisionTest.nameGoesToTheIdUnderWhichServersFindTheFile` had expected the wrong id, and now fails without the fix. The reproduction passes.
