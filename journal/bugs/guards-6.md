# guards-6: one viewer kept a peer unlisted

Status: fixed

Found by a model testing the trackers. Each UNREACHABLE unlisted the peer until its heartbeat; now at most one in 10 minutes does. Test: `ShardAnswerTest`. It fails on ec8b68cd.
