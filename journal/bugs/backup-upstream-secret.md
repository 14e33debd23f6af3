# backup-upstream-secret: `backup` says that a file with credentials has no keys

Status: fixed

Found by a model following the manual as a user. The command printed "a backup has no keys", and the file had the bearer token of a followed ALTO server. An operator could have stored it where others can read it.

**Cause.** The sentence meant `cluster.keys`. A restore needs the subscriptions' credentials, the tokens in origin URLs and the key files in manifests, so a backup has all three.

**Fix.** The command, its help and the runbook name these secrets. The file was already readable only by its owner.
Encrypting with a cluster key was rejected. Backups are kept for 30 days, and a rotation removes the old key within hours, which would make every earlier backup useless. Leaving the secrets out would make a restore lose subscriptions and titles.

**Tests.** `PeriodicBackupTest` and `operations/backup_contains_upstream_secret`.
