# paths-4: a viewer floods its tracker when the only server is dead

Status: fixed

Found by a model testing unequal paths. One viewer sent about 300 repair requests and 300 connection attempts in 10 s.

**Cause.** The shard relists its only server, the connection is refused at once, and each acknowledgement refunds the token.

**Fix.** After five repeated requests for one piece, a discarded source no longer bypasses their spacing of 500 ms.

**Cost.** A piece's later replacements wait up to 500 ms for a list.

**Test.** `SourceFailureTest.serverThatRefusesAtOnceCausesAtMostTwoRepairsASecond` failed without the fix, with 301 exchanges. Its first version, whose server answered 429, passed without it. One run of the reproduction had 22 exchanges and 30 failed transfers.
