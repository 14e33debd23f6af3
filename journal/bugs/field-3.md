# field-3: losing the first of two account services stopped all playback

Status: fixed

Found by a model following the deployment guide. The name had two A records; after the first service was killed, 0 of 5 viewers started.

**Cause and fix.** As for [field-2](field-2.md). A dead host or a paused process refuses nothing, so the account client also asks the next address after 2 s of silence. Exchanges do not overlap like that, because an overloaded tracker is silent too: the exchange after a timeout begins with the next address. For refusals, see [sdk-2](sdk-2.md).

**Test.** The two cases of `MultiAddressClientTest` with a silent address. The reproduction passes.
