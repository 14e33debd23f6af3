# masked-withdrawal-alert: one cut-off tracker silenced the alert for an unconfirmed withdrawal

Status: fixed

Found by two models, testing the login and the operator's tools; also called silenced-withdrawal-alert. A server delivered a withdrawn title, and the alert never fired.

**Cause.** The rule took the minimum over the trackers, and one that has missed the withdrawal counts no follower.

**Fix.** It takes the maximum.

**Cost.** A tracker that is cut off between a withdrawal and its confirmations raises the alert until it returns.

**Tests.** `alerts.test.yaml`, `catalogue/cut_off_tracker_masks_withdrawal_alert`, `access/cut_off_tracker_silences_withdrawal_alert`.
