# subdirectory-url: `url` in `hls/` or `dash/` gives the wrong playlist, or unverified segments

Status: fixed

Shaka got the HLS master playlist for `dash/manifest.mpd`. For `hls/master.m3u8`, every later file came from the CDN while the state was `active`. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** The directory of `url` was taken for the title's root, and an unknown `url` for the title's first file.

**Fix.** `TitleUrls` takes the title's file with the longest path that ends `url`, or else the entry of the same format, and resolves other URLs relative to that pair. A format that the title lacks is bypassed, and the state says so.

**Tests.** `web/test/players.test.js`, `system-tests/browser/url_in_subdirectory.py`.
