# token-thumbprint: tokens with `x5t#S256` were rejected

Status: fixed

Found by a model testing with real providers' formats. A valid token got 401 if its key in the JWKS had no certificate.

**Cause.** Nimbus selects only keys with the header's thumbprint, although both members are optional.

**Fix.** Keys are selected by algorithm and `kid` alone. The signature decides.

**Tests.** `JwksTest.thumbprintNeedsNoCertificateInTheKey`, `field/token_with_certificate_thumbprint`.
