# core-3: random loss causes false overload

Status: open

Found by a model testing the trackers. Accepting the whole measured loss in `LossDetector` still left 9% of joins refused, so it was removed. No test yet.
