# guards-4: a renewed credential changes a server's TLS key at its next restart

Status: fixed

Found by a model testing credentials and keys, and as [swarm-1](swarm-1.md) by one testing playback. A server that restarted during a tracker outage was useless to every viewer, if its credential had been renewed at any time since its previous start.

**Cause.** The TLS key was derived from the credential at each start. Descriptors pin it, and only a tracker can announce a new one.

**Fix.** `TlsSeed` stores the seed at the first start, in the state directory or else in the content directory.

The first version drew a random seed and preferred the content directory. Review changed both. Operators copy content directories between hosts, which would have spread the secret. And a random seed changes the key at the upgrade, and at every start of a container whose writable directory does not persist, which is worse than the bug. The first seed is therefore still derived from the credential.

**Cost.** The TLS key outlasts a leaked credential or key ring until the operator deletes the seed. A server that can write to neither directory behaves as before, and warns.

**Test.** `TitleLifecycleTest.serverKeepsItsTlsKeyAcrossARenewalAndAKeyRotation` fails without the fix. On real processes, the running viewer got its piece in 0.7 s, and a new one played.
