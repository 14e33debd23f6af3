# catalogue-3: `publish --each` skips a title whose key or playlist kept its length

Status: fixed

Found by a model testing publishing and the title lifecycle. After a 16-byte AES key was corrected, `publish --each --replace` exited with 0, and viewers kept getting the old key.

**Cause.** `.source-digests` lets a resumed run skip a source that it has hashed before. Its fingerprint covered the layout and the files behind the pieces. Playlists, keys and initialization segments are in the manifest, and had no part in it.

**Fix.** The fingerprint includes the encoded file index, which holds those bytes. It also includes each file's inode change time, since a copying tool can preserve the size and the modification time. Without `--replace`, a changed source is hashed during validation, so the conflict is reported before any title of the library is published.

**Cost.** Old lines of `.source-digests` match nothing, so the first library run after the upgrade reads every source again. A `chmod` or a new hard link has the same effect on that source.

**Test.** `TitleLifecycleTest.libraryRunNoticesAChangedKeyBeforeItPublishesAnything` fails without the fix. On real processes, 0 of 2 titles played their old content, against 2 of 2.
