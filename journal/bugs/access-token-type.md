# access-token-type: tokens of the type `application/at+jwt` were rejected

Status: fixed

Found by a model reviewing the code against RFC 9068. Every token of such a provider got 401.

**Cause.** The allowed types lacked the optional prefix.

**Fix.** Both types are accepted with and without it.

**Tests.** `JwksTest.typeMayHaveItsPrefix`, `access/token_type_with_prefix_is_rejected`.
