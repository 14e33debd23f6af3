# core-4: false retries cause false overload

Status: open

Found by a model testing the trackers. One sample for each viewer in 15 s in `LossSampler` still left 38% of joins refused, so it was removed. No test yet.
