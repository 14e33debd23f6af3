# Testing the clients after the speed work

A model that had not written them read the changes to the SDK, the browser package, origins and the login since 0.4.0, and ran the real programs on three cores, with Chromium 156.

## Finds

None is in the new rules for exchanges with trackers. Four came with the fixes of the browser package.

| Bug | Kind | In 0.4.0 |
|---|---|---|
| [redirected-start](bugs/redirected-start.md), [redirected-bypass](bugs/redirected-bypass.md) | A withdrawn title plays, unverified | Stops at the withdrawal |
| [entry-suffix](bugs/entry-suffix.md) | Wrong content | No |
| [expiry-refusal](bugs/expiry-refusal.md) | A fatal error in place of the fallback | No |
| [refused-foreign-source](bugs/refused-foreign-source.md) | A wrong refusal | Yes |
| [slow-first-token](bugs/slow-first-token.md) | A wrong refusal | Yes |
| [drained-peer-ids](bugs/drained-peer-ids.md) | A user's new devices cannot start | Yes |
| [isolated-exchange-url](bugs/isolated-exchange-url.md), [isolated-gateway](bugs/isolated-gateway.md) | No lists during a partition | Yes |
| [late-https](bugs/late-https.md) | A late fallback | Yes |

## What held

One run each, with pieces of 128 KiB.

- **16 SDK viewers on three trackers, 690 s.** The trackers were paused, killed, all stopped for 25 s, and moved to new addresses one at a time. The viewers were paused for 25 s, and cut off for 20 s.
  All 2,334 reads were exact, and none waited 2 s except while its viewer was cut off. Every viewer had an acknowledgement within 20 s of a fault's end. The exception was a restart of one of two killed trackers, which left no quorum (K12, K13).
- **24 SDK viewers, four without UDP, 585 s,** of which one opened a title every 3 s, with credentials of 120 s. The run had a pinned split, `shard grow`, two kills, 30 s without trackers and 20 s without the account service. All 3,340 reads were exact, and no piece was late.
- **Three pages** with hls.js and Shaka Player, through 30 s without trackers, a pause of 20 s, a move of all trackers and a kill. They got exact bytes without a stall, and shared again after each fault.
- **An origin that moves** under three pages and `watch`. After a seek, playback resumed within 5 s if the old origin answered 403 or 404, and within 11 s if it hung.
- **A hung identity provider** for 190 s, with expired tokens. Two pages played on, and stopped after a revocation.
- hls.js 1.5.0 and 1.6.5, and Shaka Player 4.7.15 and 4.16.0, with and without `url`. The test page's own filter fails in a bypassed Shaka Player 4.7.15, so that case is unchecked.

## Seen once, without a script

- With `admission_limit: 20`, 32 of 100 SDK viewers had a list after 150 s, and the rest played from the server. A small limit stops joins early by design, here at 11 exchanges a second.
  But a third of that load came from 15 viewers that had not joined. The SDK's first exchange precedes its first read, so it is a heartbeat, and a viewer that then waits for its join sends one every 4 s.
- A revoked user with an expired token got 401 instead of 403 while the identity provider was down.

## Untried leads

- Those heartbeats in a crowd at full size.
- If each write to the state directory takes over 3 s, `StateWriter` seems to block the event loop again for each list.
- A page stores the deletion of a replaced encode under the title's name. Its next visit during an outage of the account service should then fail instead of using `url`.
- A page that started from `url` cannot take a further track from Sowatch once the CDN is down, since it cannot compare it.
- A bypassed request of Shaka Player may lose its stall and connection timeouts, because the scheme is registered without progress support.
- A dormant link whose replicas have all moved needs about eight attempts, minutes apart, to ask another tracker.
- Firefox, real NAT and relays, cookies over 8 KiB at a gateway, and key rotation or a restore under open pages.
