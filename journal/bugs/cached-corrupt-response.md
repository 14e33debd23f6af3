# cached-corrupt-response: a page reads a rejected response from its HTTP cache again and again

Status: fixed

One wrong bit under `max-age=86400` stopped playback at that segment, also after the origin's repair and a reload. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** Retries used the default cache mode.

**Fix.** While a piece has a fault, its requests to origins use `cache: "reload"`, which also replaces the stored response. First attempts keep the default, because the other modes send `no-cache` to the CDN.

**Tests.** `web/test/origins.test.js`, `system-tests/browser/http_cache_keeps_corrupt_bytes.py`.
