# tls-key-mismatch: a listener started with the key of another certificate

Status: fixed

A lead from the testers' reading, confirmed by a test. The process started, and then failed every handshake.

**Cause.** Neither TLS provider compares the key with the certificate before a client connects.

**Fix.** `TlsFiles` runs one handshake in memory at the start, which needs no code for each type of key. The error names both files.

**Test.** `TlsFilesTest.keyOfAnotherCertificateIsRefused` failed before.
