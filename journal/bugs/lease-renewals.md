# lease-renewals: valid renewals were refused

Status: fixed

Found by a model testing the trackers. Excess leases were retired only by a list, so a lowered limit refused all. They are now retired at once. A reported server is renewed as the last choice. Test: `ShardAnswerTest`. The test was not run without the fix.
