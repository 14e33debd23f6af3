# core-8: an urgent request got a dead server

Status: fixed

Found by a model testing the trackers. Urgency ignored the failure penalty; a failing server is now ranked against peers. Test: `ShardAnswerTest`. It fails on ec8b68cd.
