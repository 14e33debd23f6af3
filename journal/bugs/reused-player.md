# reused-player: the next title in the same player plays the first one again

Status: fixed

A second `attachShaka` on one player played the first instance's title, or nothing once that was closed. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** Each attachment added a request filter that stayed for good, and all instances had the same placeholder URL. `attachHls` likewise kept the earlier instance as its fallback.

**Fix.** A player has one `Router`, which gives each URL to the instance whose title has it, and each instance has its own placeholder host. A closed instance claims nothing, unless it was refused. See [browser-routing](../browser-routing.md).

**Tests.** `web/test/players.test.js`, `system-tests/browser/second_title_plays_first.py`.
