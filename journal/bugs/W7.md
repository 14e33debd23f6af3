# W7: four overload checks were weakened

Status: fixed

Found by a model reading the history of the tests.

| Test | Change | Verdict |
|---|---|---|
| `PacketLimitEstimatorTest` | Loss of 16% in place of 30% | It hid [core-3](core-3.md). Restored |
| `PacerTest` | The rate over 2 s in place of each second | Restored, with the bound of 1,000. It hid that all viewers of one cycle got the same pace, and returned together in every round: one second had 1,020 and the next 960. Each reply now has its own pace, which the test's viewers follow. With one pace for all again, `excessMembersAreSpacedEvenlyBelowTheCapacity` fails at three times the capacity, with those two rates |
| `OverloadControllerTest` | A refused join retries after 2 to 6 s in place of 10 to 60 s | It follows a change of design: a refused viewer now gets a new descriptor first, whose `join_delay_ms` does the spreading. Kept |
| `BytesRunTest` | A quarter of the exchanges may be misclassified | Commit 495e3a48 added this bound where there was none. It is loose, but weakened nothing. Kept |
