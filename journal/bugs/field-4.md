# field-4: no secured role started with a `noexec` temporary directory

Status: fixed

Found by a model testing deployments. 0 of 3 roles started.

**Cause.** HTTPS listeners required BoringSSL, which Netty extracts to `java.io.tmpdir`.

**Fix.** Without it they use the JDK's TLS, and log how to choose another directory.

**Cost.** On such a host handshakes are slower; see [http-server.md](../http-server.md).

**Test.** `TlsFilesTest.jdkProviderIsUsedIfTheNativeLibraryCannotBeExtracted` failed before. Its reproduction held in 3 of 3 runs.
