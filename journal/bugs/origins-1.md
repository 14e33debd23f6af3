# origins-1: segments that differ only in their queries were published as one file

Status: fixed

Found by a model testing origins. A playlist on nginx named `seg.ts?n=0` to `seg.ts?n=3`, and nginx served the first without a query. `publish` confirmed a quarter of the bytes, and ffmpeg played other frames than from nginx. With a path for each segment, the frames were equal.

**Cause.** The playlist readers drop a reference's query, which is right for a directory but not for an HTTP server.

**Fix.** `publish` refuses a title on an origin that names one path with different queries. [origins-5](origins-5.md) remains.

**Cost.** Byte ranges of one file may each have their own token. `publish` then reads each such range twice more, to compare it with the file.

**Test.** `OriginTitleTest.filesThatDifferOnlyInTheirQueriesAreRefused` failed without the fix.
