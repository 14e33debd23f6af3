# withdrawn-name-leak: a request without a login learned the names of withdrawn titles

Status: fixed

Found by a model testing the login. With `grants_copies`, a request by id without a token got a 410 with the title's name.

**Cause.** A viewer with a failed login must still learn of a withdrawal, so the service checked for one before its 401, for any caller. Two relatives came from reading: a request by name and id could test a guessed name, and a valid token told an unknown id (404) from another user's title (403).

**Fix.** The 410 after a failed login needs proof of an earlier grant: a token that is valid but for its expiry and names the title, or the title's manifest digest, which renewals now send. Such a request also asks the title's servers while the service reaches no tracker. An unknown id gets the same 403 as a title outside the token.

Omitting only the name was rejected, since the status would still tell which ids and guessed names are withdrawn. The pass would be a proof too, but proxies log URLs.

Trackers still answer `TITLE_WITHDRAWN` to any credential that names a withdrawn id. That reply has no name.

**Cost.** A viewer of an earlier release sends no digest: see [released-viewer-withdrawal](released-viewer-withdrawal.md).

**Tests.** `FailedLoginTest`, `access/withdrawn_title_name_is_revealed`.
