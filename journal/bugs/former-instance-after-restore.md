# former-instance-after-restore: after a restore, a running account service was named as unconfirmed

Status: fixed

Found by a model [testing the fixes of access](../testing-access-fixes.md); new since release 0.4.0. The service had restarted since the backup. After the restore, `withdraw-title` waited its full time and named it, although it had confirmed. Such an entry lasts 7 days, and raises the alert.

**Cause.** The backup had the entry of the earlier [instance](shared-follower-id.md), and a service named the instances that it replaces only in its first polls.

**Fix.** Every poll names them, and the trackers replace them whenever the instance has no entry. An instance id now begins with its start time, so a service without stored ids replaces only older ones at its address. Two such services behind one proxy would otherwise replace each other forever.

**Cost.** Up to 600 bytes in each poll of an account service.

**Tests.** `FollowerConfirmationTest.restoreLeavesNoEarlierStartOfARunningAccountService`, `access/restore_names_former_account_instance`.
