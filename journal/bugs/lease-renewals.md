# lease-renewals: valid renewals were refused

Status: fixed

Found by a model testing the trackers. Excess leases were retired only by a list, so a lowered limit refused all. They are now retired at once. A reported server is renewed as the last choice. Test: `ShardAnswerTest`. It fails on ec8b68cd.
