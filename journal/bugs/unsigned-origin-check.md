# unsigned-origin-check: one 503 makes a healthy origin faulty for good

Status: fixed

Found by a model testing origins. The application signed the URLs, so each of the account service's checks got 403.

**Cause.** The service could not tell a missing signature from an origin that refuses everyone.

**Fix.** A viewer whose application has changed a URL says so in its report. The service then counts only an origin that is unavailable.
Ignoring every 403 would hide a bucket that has lost its permissions. Letting such a finding expire would do so whenever its viewers have given up.

**Cost.** One optional query parameter. Viewers of 92c502a9 do not send it.

**Tests.** `origins/application_signed_origin_stays_faulty` and `OriginLifecycleTest.originThatRefusesOnlyTheUnsignedCheckIsNotFaulty`.
