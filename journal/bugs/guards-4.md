# guards-4: a renewed credential changes a server's TLS key at its next restart

Status: fixed

Found by a model testing credentials and keys, and as [swarm-1](swarm-1.md) by one testing playback. A server that restarted during a tracker outage was useless to every viewer, if its credential had been renewed at any time since its previous start.

**Cause.** The TLS key was derived from the credential at each start. Descriptors pin it, and only a tracker can announce a new one.

**Fix.** `TlsSeed` stores the seed at the first start, in the state directory or else in the content directory.

The first version preferred the content directory, which operators copy between hosts. The second derived the first seed from the credential, which was a bug of its own: [delivery-3](delivery-3.md).

**Cost.** The key changes once, at the upgrade. A server that can write to neither directory behaves as before, and warns.

**Test.** `TitleLifecycleTest.serverKeepsItsTlsKeyAcrossARenewalAndAKeyRotation` fails without the fix. On real processes, the running viewer got its piece in 0.7 s, and a new one played.
