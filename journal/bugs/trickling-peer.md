# trickling-peer: a viewer stays on a trickling peer after its servers have moved

Status: fixed

Found by the lab's fault schedules, seed 702263 of `fault-base`. Three servers with changed addresses each timed out once, and the viewer then stayed on a peer of 48 kbit/s until it left, 18 s later.

**Cause.** A slow transfer was compared with each server once for a piece, even if the request reached no server. Only a search asked for a new descriptor, and the peer's first byte had ended it.

**Fix.** After a comparison that could not connect, the viewer asks for a descriptor and goes on comparing, within the existing budget of one comparison in 2 s.

**Test.** That seed is in `FaultScheduleTest.promisesHoldUnderRandomFaults`.
