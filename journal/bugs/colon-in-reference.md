# colon-in-reference: `publish URL` refuses a segment whose name has a time of day

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). `2024-01-01T10:00:00.ts` gave "Illegal character in scheme name". 92c502a9 published it.

**Cause.** [References are now resolved to URLs](../player-urls.md), and `java.net.URI` takes all text before a colon in the first path segment for a scheme. Browsers do so only if it is a valid scheme.

**Fix.** `TitleOrigins.resolveReference` puts `./` before such a reference, also in a redirect.

**Test.** `OriginLayoutTest.relativeReferenceMayHaveAColon`.
