# redirected-last-segment: a DASH title behind a signing redirect loses its last segment

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). A front end redirected each file to a URL with a signature, and the target answered 404 without one. `publish` accepted two of three segments, and 92c502a9 all three.

**Cause.** Where a template's last segment depends on rounding, `publish` asks whether it exists. [The new design](../player-urls.md) asked at the redirect's target, and tried the viewers' URL only after 401 or 403.

**Fix.** A file exists if the viewers' request is redirected to media at the player's path.

**Test.** `OriginLayoutTest.lastTemplateSegmentIsFoundBehindARedirectThatSignsEachFile`.
