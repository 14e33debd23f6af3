# K10: late accusers do not ban

Status: open

Found by an earlier review. Ended leases are not logged. No fix was tried. Test: `ShardAnswerTest`.
