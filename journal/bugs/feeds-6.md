# feeds-6: a listener with client certificates refused some host names and ciphers

Status: fixed

Found by a model that tried to break the fixes to maps. The fix of [alto-16](alto-16.md) switched it to the JDK's TLS, which rejects a server name with an underscore.

**Fix.** That change was undone, since it broke deployments that had worked.

**Test.** `TlsFilesTest.listenerWithClientCertificatesAcceptsChaCha20` fails with the JDK's TLS. The JDK's client cannot send a name with an underscore, so only the reproduction covers that.
