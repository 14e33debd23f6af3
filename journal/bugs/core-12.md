# core-12: traversal off listed a peer behind NAT

Status: fixed

Found by a model testing the trackers. Pairs behind one router ignored the lever; now they obey it. Test: `ShardAnswerTest`. It fails on ec8b68cd.
