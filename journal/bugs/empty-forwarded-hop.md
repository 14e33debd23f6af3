# empty-forwarded-hop: an empty element in a forwarded header hides the viewer's address

Status: fixed

Found by a model that tried 17 headers against real account services with `trusted_proxies`. For `VIEWER, , PROXY`, the descriptor had the servers nearest to the proxy.

**Cause.** An empty list element ended the search, like an unknown hop. HTTP requires that it be ignored.

**Fix.** `TrustedProxies` skips it. It costs nothing.

**Test.** A row of `TrustedProxiesTest.clientIsTheNearestUntrustedHop` fails without the fix.
