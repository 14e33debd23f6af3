# catalogue-9: `publish` overwrites another cluster's title file that was copied without its time

Status: fixed

Found by a model testing publishing and the title lifecycle. After `cp -r` of a content directory, a publish to a new cluster replaced the intact `0.title` and exited with 0.

**Cause.** `StagedTitle` took an unsealed file, and any file after a read error, for a missing one.

**Fix.** One classifier, `TitlePath`, decides before any overwrite or deletion, by hashing the content:

| File | `publish` | A copy | A deletion |
|---|---|---|---|
| The expected content, even with a damaged header or manifest | Replaces it | Replaces it | Deletes it |
| Another intact title | Fails | Renames it | Keeps it |
| Too damaged to tell | Renames it | Renames it | Renames it |
| A read error | Fails | Retries | Retries |

**Cost.** A file with an unexpected digest is hashed up to twice. Renamed files stay until an operator removes them. A refused publish has already registered its title.

**Test.** `ContentDirectoryTest.otherContentNeverReplacesATitleThatWasCopiedWithoutItsTime` and `unidentifiedFileIsKeptUnderAnotherName` fail without the fix. On real processes the file was kept.
