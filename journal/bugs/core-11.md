# core-11: NO_SOURCE beside a free window

Status: fixed

Found by a model testing the trackers. One viewer's window size filtered servers for all; now each request's own does. Test: `ShardAnswerTest`. It fails on ec8b68cd.
