# core-9: status showed live servers as down

Status: fixed

Found by a model testing the trackers. The drain check read the map of the last request; now the current one. Test: `ShardAnswerTest`. It fails on ec8b68cd.
