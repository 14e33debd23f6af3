# runbook-2: a tracker that missed a key rotation captures its clients

Status: fixed

Found by a model following the runbook. A tracker returned with its old key file. Commands blamed a valid credential, and an account service stayed on that tracker beside a healthy quorum.

**Cause.** `AdminClient` took one tracker's 401 for the cluster's answer.

**Fix.** It tries the other trackers, and reports 401 only if none accepts the credential and at least half reject it. The first version lacked the second condition, so one outdated tracker hid the others' timeouts.

**Cost.** A request with an invalid credential goes to every tracker.

**Test.** `AdminClientTest.credentialIsRejectedOnlyIfNoTrackerAcceptsIt` fails without the fix. The reproduction passes.
