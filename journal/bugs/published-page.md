# published-page: `publish URL` confirms a sign-in page as the film

Status: fixed

Found by a model [testing inputs](../testing-inputs.md). The origin redirected `film.mp4` to a sign-in page, or answered a mistyped name with its start page and status 206. `publish` registered those 3 kB without a warning.

**Cause.** Nothing looked at the bytes. A first fix refused HTML in place of a single file, but no segment, and no JSON, XML or text.

**Fix.** The request for each file's length also fetches its first KiB, which `FileKind` checks. Media must be binary, which includes encrypted segments, or subtitles. A key must be binary or look like a typed key. Other files, such as session data, may be anything but HTML. `Content-Type` would not do: origins that label media as `text/html` work. A list of media formats would refuse encrypted segments.

**Cost.** Subtitles in a text format other than WebVTT, TTML, SubRip, SubStation Alpha, SAMI or SCC are refused as segments. No check can tell a placeholder video from the film, or a JSON error from JSON session data.

**Test.** `OriginTitleTest.signInPageIsNotPublishedAsASegment` was the expected failure. `FileKindTest`, `OriginLayoutTest` and the system test `origins/random_layouts` have the other bodies.
