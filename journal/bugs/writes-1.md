# writes-1: a refused write got 200 when it was repeated

Status: fixed

Found by a model that tried to break the write guards. A withdrawal got 404, the title was published, and the repetition got 200 without effect. A registration that got 409 did the same.

**Cause.** These refusals returned normally, so their claim committed, and a repetition took it for success.

**Fix.** Only a write that is accepted claims its name, also within a batch.

**Test.** `GuardedWriteTest.refusedRequestDoesNotSucceedWhenItIsRepeated` fails if a refused registration claims. The reproduction held in 2 of 2 runs.
