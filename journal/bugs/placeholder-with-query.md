# placeholder-with-query: Shaka with CMCD fails without `url`

Status: fixed

The first request got 404. A model testing the browser package found it.

**Cause.** The entry was recognized by its whole URL, to which CMCD adds a query.

**Fix.** The entry matches with further parameters, and Shaka's requests are routed before CMCD changes them.

**Tests.** `web/test/players.test.js`, `system-tests/browser/shaka_cmcd_misses_playlist.py`.
