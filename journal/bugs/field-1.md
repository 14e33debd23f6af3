# field-1: an `Error` during the start leaves a tracker half started

Status: fixed

**Found** by a model testing installation. With a full temporary directory, an `UnsatisfiedLinkError` ended the main thread. The process kept voting and led shards, without an admin API, and was never restarted.

**Cause.** The handler that exits on an `Error` was installed after the start, by when the replicas' threads kept the JVM alive.

**Fix.** Every role installs it before its start, and exits with 3.

**Tests.** `ConfigOptionsTest` fails without it. The reproduction passed once with only this fix. It no longer raises the `Error`, since TLS now falls back to the JDK's.
