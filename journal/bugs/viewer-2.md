# viewer-2: the gateway froze a response when the downlink slowed

Status: fixed

Found by a model testing the SDK and `watch`. A response was silent for up to 78 s.

**Cause.** All bytes since the start of the response were paced at the current rate.

**Fix.** Each chunk adds its own time, at the rate of its moment.

**Test.** `PlayerGatewayTest.lowerRateDoesNotApplyToBytesThatWereSentEarlier` failed without the fix. The script's longest silence was 4.2 s.
