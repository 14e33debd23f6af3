# alto-16: a trusted Ed25519 client certificate gets 401

Status: open

Found by a model testing maps and their connectors. RSA and ECDSA keys work.

**Cause.** BoringSSL does not offer that signature algorithm to clients, so they send no certificate. Netty's binding has no setter for the list.

**Failed attempt.** With the JDK's TLS on that listener the certificate worked, but other clients no longer did ([feeds-6](feeds-6.md)).

**Partial fix.** The listener uses the JDK's TLS, with the JDK's ciphers, only if `alto_client_trust_file` has an Ed25519 certificate. Its handshakes are then slower, and it refuses a server name with an underscore. `TlsFilesTest.clientCertificateMayHaveAnEd25519Key` now passes, with ChaCha20.

**What remains.** An Ed25519 key that an RSA or ECDSA authority has certified, unless that certificate is added to the file, which gave 200 on a real tracker. The server must choose its library before it sees the client's key, and the native library exports no function but its JNI entry points. The expected failure is `rsaAuthorityMayCertifyAnEd25519Key`.
