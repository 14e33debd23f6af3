# access-5: a restarted server reports a title that it had found damaged

Status: fixed

Found by a model testing publishing and servers. The file had decayed without a change of its modification time.

**Cause.** The damage was known only in memory, and the seal still vouched for the file.

**Fix.** The server moves the file's modification time back by 2 s, so the next start hashes it, and `publish --each` repairs it. It remembers the new stamp, and so does not hash the file again itself.

**Limit.** A server that does not own the file cannot do that. After its restart, the check before each upload finds the damage again; no wrong byte is served.

**Test.** `ContentDirectoryTest.damageUnderAnIntactSealOutlastsARestart` fails without the fix. The reproduction passes.
