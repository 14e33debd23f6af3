# sdk-4: with a round trip above 2.8 s, no piece arrived

Status: fixed

Found by a model testing the fixes of the SDK. The title opened at 3 and 3.5 s, but no byte of a piece came.

**Cause.** A search's request had 2.8 s to connect, which bounds its open connections.

**Fix.** One request at a time gets 5.6 s. A longer round trip still does not work; a longer wait would delay noticing that this server has returned, since it is not asked twice at once.

**Test.** `SlowPathTest.piecesArriveIfAConnectionTakesLongerThanTheUsualTimeout` failed without the fix. In the reproduction both viewers had a piece after 37 s.
