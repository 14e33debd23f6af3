# core-2: NO_SOURCE beside an idle server

Status: fixed

Found by a model testing the trackers. Only the best exhausted site was credited with demand; now all are. Test: `ShardAnswerTest`. It fails on ec8b68cd.
