# core-5: a new leader forgets an accuser

Status: open

Found by a model testing the trackers. Only the ban is logged. No fix was tried. Test: `ShardAnswerTest`.
