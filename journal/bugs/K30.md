# K30: close followers take their pieces from servers

Status: open

Found by a model running the demo ([nat-lab.md](../nat-lab.md#the-demo)), whose timing was then made easier (W1).

**Measured.** With the first release's timing, joins 2 s apart and no lead, peers supplied 53, 57, 49 and 45% on a busy machine, so the demo failed in two of four runs. With its present timing they supplied 67%. No piece was late in any run.

**Cause,** from a log of each transfer. A viewer on a server fetches 6 s ahead, and reports a piece up to 4 s later. One that is 2 s behind therefore asks for each piece before it is reported, and stays on a server. The second and third viewers did so for the whole title. The lockstep detector needs more shortages than so few viewers cause.

No fix was tried. It means tuning the trackers' leads, which decide the delivery cost of every scenario; only server bytes are at stake.

**Test.** `CloseFollowerTest.followerGetsMostPiecesFromAViewerTwoSecondsAhead` is an expected failure. The demo with that timing fails only in some runs, so it cannot be one.
