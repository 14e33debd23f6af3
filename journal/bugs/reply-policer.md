# reply-policer: a policer outside the machine that drops replies causes a lasting collapse

Status: open

Suspected from reading [the send throttle](../send-throttle.md), whose signal is the drop counter of the machine's own device. `sim` confirms it with `measures_send_loss: false`, which hides `send_limit` from the tracker.
With 60% of headroom, one slow second then leaves 31 to 66% of the needs unanswered for the rest of the run, against at most 4% with the counter.

**Cause.** The policer also drops replication's packets, so commits are late and release replies in bursts, which it drops again. Requests all arrive, and on time, so neither estimator sees a limit.
The model of the late commits is harsher than the machines that it was fitted to.

**Failed attempt.** "Throttle replies when clients repeat exchanges that had arrived" (ade77f07, removed by 35673456) gave the throttle the share of such copies above 15% as its loss.
After a burst, the acknowledgements of 40 s rose from 2,700 to 4,300, where the test requires 6,300. Under a lasting limit, 69% of the needs were late, as before. Copies probably come too late and too seldom, since clients back off once commits are slow.

`admission_limit` below the policer's rate is the remedy for now.

**Tests.** `OverloadTest.burstThatAnOutsidePolicerDropsCausesNoLastingCollapse` and `membersAboveAnOutsidePolicerOfRepliesArePaced`, expected failures.
