# remote-references: `publish` refuses the URLs of key, advertisement and steering servers

Status: fixed

**Cause.** Every reference had to name a file of the directory.

**Fix.** URLs in HLS's key, session data, date range and steering tags and in asset lists pass through, as do DASH's `ContentSteering` and linked periods and event streams. An element that resolves to zero is ignored. Nothing fetches these URLs but the player. URLs of the title's own media stay errors, since its bytes would bypass the hashes.

**Test.** `ReferenceTest.playlistKeepsTheUrlOfAService` and `mpdKeepsTheUrlOfAService` fail without the fix.
