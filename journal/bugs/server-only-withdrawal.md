# server-only-withdrawal: a page that reaches only a server plays a withdrawn title from its cache

Status: fixed

It stayed `active` for up to an hour, even after that server's 410. A model testing browsers found it before the release of 0.4.0.

**Cause.** A server's 410 failed only the read that waited for it, and the page lacked the SDK's probe of servers.

**Fix.** After 35 to 45 s without a confirmation by a current tracker or account service, the page asks up to 8 servers for the piece after the title's last. It stops at a 410, unless its descriptor or another server has a later version. During an outage of both, each page thus sends these servers a request every 40 s or so.
The same probe gives the page two more of the SDK's rules: a server can overrule a stale tracker's withdrawal, and a stale account service's 410. A stale service's 401 no longer ends playback either.

**Tests.** `web/test/access.test.js`.
