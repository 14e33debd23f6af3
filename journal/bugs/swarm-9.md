# swarm-9: copies made the playing title late

Status: fixed

Found by a model testing transfers between viewers and servers. At 6 Mbit/s, 55 of 152 pieces were late.

**Cause.** A copy started whenever no other transfer ran, and never yielded.

**Fix.** A slow downlink copies nothing. Elsewhere a copy ends if its rest would make a running piece late, which wastes its bytes.

**Test.** `CopyTest.copiesMakeNoPieceLate` failed without the fix. Its case at 7.2 Mbit/s showed [another bug](downlink-near-slot-rate.md).
