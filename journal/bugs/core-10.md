# core-10: lists named a peer behind NAT over TCP

Status: fixed

Found by a model testing the trackers. A path was assumed to survive a move. The leader now notes the move; a later leader does not know of it. Test: `ShardAnswerTest`. It fails on ec8b68cd.
