# reply-policer: a policer outside the machine that drops replies causes a lasting collapse

Status: open

Suspected from reading [the send throttle](../send-throttle.md), whose signal is the drop counter of the machine's own device. `sim` confirms it with `measures_send_loss: false`, which hides `send_limit` from the tracker.
With 60% of headroom, one slow second then leaves 31 to 66% of the needs unanswered for the rest of the run, against at most 4% with the counter.

**Cause.** The policer also drops replication's packets, so commits are late and release replies in bursts, which it drops again. Requests all arrive, and on time, so neither estimator sees a limit.
The model of the late commits is harsher than the machines that it was fitted to.

`admission_limit` below the policer's rate is the remedy for now.

**Tests.** `OverloadTest.burstThatAnOutsidePolicerDropsCausesNoLastingCollapse` and `membersAboveAnOutsidePolicerOfRepliesArePaced`, expected failures.
