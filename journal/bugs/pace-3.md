# pace-3: a player that measures from the first byte overestimated a slow downlink

Status: fixed

Found by a model testing the gateway's pacing. For a segment of n bytes, the estimate was too high by n / (n - 64 KiB).

**Cause.** The headers left only with the first chunk, after its delay.

**Fix.** A paced response sends its headers first.

**Test.** `PlayerGatewayTest.headersPrecedeTheDelayOfTheFirstChunk` fails without the fix.
