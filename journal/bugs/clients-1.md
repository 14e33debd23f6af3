# clients-1: the SDK dropped the path of the account service's URL

Status: fixed

Found by a model testing clients. Behind a proxy under `/account/`, `watch` posted to the root and exited with 1, in 2 of 2 runs.

**Cause.** `HttpAccountClient` resolved an absolute path against the URL.

**Fix.** It appends its path to the URL's. A URL whose path was wrong and ignored must now be corrected.

**Test.** Two cases of `HttpAccountClientTest` failed without the fix.
