# refused-foreign-source: a refused instance failed another source in its player

Status: fixed

Found by a model testing the browser package. A trailer from another host got the title's 410.

**Cause.** An instance without a manifest claimed every URL, so that a refusal also stops a bypassed player.

**Fix.** It claims them only while the player's source is its `url`, or lies in that directory.

**Tests.** `web/test/players.test.js`, "loads another source by itself while the instance is refused", and `browser/refused_instance_blocks_other_source`.
