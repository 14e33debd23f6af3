# first-revocation-poll: a new account service granted a revoked subject

Status: fixed

Found by a model testing the login. An account service started without its stored copy while the tracker was down. For up to 5 s after the tracker's return it gave descriptors to a subject that had been revoked over a minute before, in 3 of 3 rounds.

**Cause.** A request locates its title at once, but the revocations arrived only with the next poll, every 3 to 5 s.

**Fix.** A follower polls every 500 ms until its first answer. Once any tracker has answered the process, a descriptor waits for that, for at most 2 s and only once.
Refusing until the first poll would stop a restarted service during an outage, since it stores no copy while nobody has been revoked.
Servers only poll sooner, because their check must not block. They granted nothing in the test, before or after.

**A slow first poll.** After those 2 s, a service without a stored copy still granted the user. It now answers 503 until its first update, if any tracker has answered it. A server waits up to 2 s for that update before it listens, and then has [the other paths](../revocation-paths.md). One that reaches nobody is [K22](K22.md).

**Tests.** `RevocationFollowerTest`, and the system test `access/new_follower_grants_revoked_subject`.
