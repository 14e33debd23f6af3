# alto-16: a trusted Ed25519 client certificate gets 401

Status: open

Found by a model testing maps and their connectors. RSA and ECDSA keys work.

**Cause.** BoringSSL does not offer that signature algorithm to clients, so they send no certificate. Netty's binding has no setter for the list.

**Failed attempt.** With the JDK's TLS on that listener the certificate worked, but other clients no longer did ([feeds-6](feeds-6.md)).

**Test.** `TlsFilesTest.clientCertificateMayHaveAnEd25519Key` is an expected failure.
