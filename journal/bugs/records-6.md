# records-6: a revived title lacks its file

Status: fixed

Found by a model that tried to break the fixes of restores and withdrawals. The only server started between the return of a deletion and that of a later publication. The title was available again, but its file kept the name from [history-8](history-8.md), and would have expired.

**Fix.** The server renames such a file back once its record is no longer deleted. It lets one expire only while its catalogue is current.

**Test.** `TitleCopierTest.retainedFileReturnsWithItsTitle`.
