# alto-16: a trusted Ed25519 client certificate got 401

Status: fixed

Found by a model testing maps and their connectors. Other key types worked.

**Cause.** BoringSSL does not offer that signature algorithm to clients, so they send no certificate.

**Fix.** A listener with `alto_client_trust_file` uses the JDK's TLS. Its handshakes are slower, but viewers never use that listener.

**Test.** `TlsFilesTest.clientCertificateMayHaveAnEd25519Key` failed before the fix.
