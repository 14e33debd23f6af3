# native-playback: with Shaka's `preferNativeHls`, no byte is verified and a withdrawn title plays

Status: fixed

Chromium played `url` by itself while the state was `active`, or `refused`. Without `url`, Shaka failed with 3016. A model testing the browser package's fixes found it; 0.4.0 has it too.

**Cause.** In its `src=` mode, Shaka gives the URL to the media element, and makes no request that Sowatch could route.

**Fix.** `preferNativeHls` and `preferNativeDash` are off while Shaka selects the mode for a title. If it still selects `src=`, as without Media Source Extensions, the state is `bypassed`, and a refusal unloads the player.
In that mode, the element may request `url` before the unload takes effect. A remembered withdrawal also unloads a player that starts before the grant after an undo has arrived; the next load plays.

**Tests.** "prefers native HLS" and "without Media Source Extensions" in `web/test/players.test.js`.
