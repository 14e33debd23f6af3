# K28: with drifting clocks, late pieces rose steadily

Status: fixed

Found by a model running `epoch-silence` ([retention-check.md](../retention-check.md)).

**Cause.** The scorer, not the viewer. A viewer plays by its own clock, but the scorer advanced its turns in run time. A clock that is 1.9% slow used up the 6 s lead in five minutes, and every later piece counted as late.

**Fix.** The scorer advances turns at the viewer's clock rate, which is stricter for fast clocks. The deadline remains 4 s of run time.

**Measured.** `epoch-silence` in `sim` at scale 0.001, seed 1: 2.03% late before, with 405 in the last 30 s, and 0.40% after, with none. What remains is almost all in the three periods in which whole ISPs' viewers and servers are paused, and is the same as before. Runs with random faults were not repeated, and their late pieces are still not judged.

**Test.** Two cases of `ScoringTest.turnsFollowTheViewersClock` failed without the fix.
