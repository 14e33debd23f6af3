# catalogue-8: a server reports any `ID.title` as the catalogue's title

Status: fixed

Found by a model testing publishing and the title lifecycle. A server that had been in a trial cluster was listed for production's title 0, sent the trial's bytes, and never copied the real title.

**Cause.** Reporting, serving and copying went by the id alone. The seal shows only that a file is unchanged since it was hashed, not which title it holds.

**Fix.** A scan hashes each new file's manifest. `TitleReport` reports a file only if the catalogue has that digest, and `ContentDirectory` serves nothing of a file whose digest the catalogue contradicts, and counts it as damaged. A file without a record is still served on the direct path, because a server must work without trackers. `TitleCopier` renames a file that is in its way; it does not delete it.

**Cost.** A start reads every manifest, not only its header. A new title is reported after the server's next poll of the catalogue, which its file triggers. Neither was measured.

**Test.** `TitleLifecycleTest.foreignFileIsNeitherReportedNorServedAndACopyReplacesIt` and `TitleCopierTest.fileThatAppearsDuringACopyIsKept` fail without the fix. On real processes, 0 of 2 listed servers held other content.
