# large-token: a token with 600 titles got 431

Status: fixed

Found by a model testing the login. Its user could play nothing, and no document stated a limit.

**Cause.** Every listener allowed 16 KiB of headers.

**Fix.** An account service with a login allows 64 KiB, about 2,000 names of 18 characters, and the manual says so.

**Cost.** A connection to that service can hold four times as much memory before it is authenticated.

**Tests.** `JwksTest.tokenMayListManyTitles`, `access/token_with_many_titles_is_refused`.
