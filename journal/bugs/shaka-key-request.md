# shaka-key-request: Shaka cannot play AES-128 titles without `url`

Status: fixed

Shaka asked the placeholder's host for the key. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** Only requests for manifests and segments went through Sowatch.

**Fix.** Every request for one of the title's files does, whatever its type.

**Tests.** `web/test/players.test.js`, `system-tests/browser/shaka_cannot_fetch_key.py`.
