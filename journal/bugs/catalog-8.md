# catalog-8: a `master.m3u` beside an MPD was left out

Status: fixed

Found by a model that tried to break the fix of [writes-15](writes-15.md).

**Cause.** That fix looked for an `.m3u` master playlist only if no other entry was found.

**Fix.** It counts wherever an `.m3u8` one does. At the same depth the `.m3u8` one still wins, so such a directory does not become ambiguous.

**Test.** `TitleSourceTest.m3uMasterPlaylistIsPublishedWithAnMpd` failed before the fix.
