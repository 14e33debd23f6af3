# credentials-cors: a page that sets `withCredentials` cannot load from `watch`

Status: fixed

**Cause.** Browsers then require `Access-Control-Allow-Credentials`, in the preflight too.

**Fix.** Allowed origins get it. The gateway reads no cookie, so it grants nothing more.

**Test.** `PlayerGatewayTest.onlyAllowedOriginsMayRead` fails without the header.
