# K33: short terms never free a slot

Status: open

Found by an earlier review. Each leader restarts inherited leases. No fix was tried. Test: `ShardAnswerTest`.
