# reuse-5: servers revoke each other's copies if file times lag their clocks

Status: fixed

Found by a model that tried to break the fix of [catalog-7](catalog-7.md), which caused it. With a lag of over 2 minutes, a copy of 15 s had not ended after 60 s.

**Cause.** The lock's modification time was compared with the server's clock.

**Fix.** The time of a new file in that directory must agree.

**Test.** `TitleCopierTest.lockOnAFileServerWithASlowClockIsNotRevoked` fails without the fix.
