# access-11: directories that an earlier release published are refused

Status: fixed

Found by the model that had reported [access-7](access-7.md), 11 minutes after its first fix.

**Cause.** That fix searched each format on its own. An unrelated `old/rough-cut/manifest.mpd` thus became part of the title, and two leftover playlists made it ambiguous. I had seen both cases, and wrongly judged an error better than an omission: one such directory stops a whole `publish --each`.

**Fix.** That part was undone.

**Test.** `TitleSourceTest.playlistsWithoutAMasterDoNotChangeADashTitle` fails with the first fix.
