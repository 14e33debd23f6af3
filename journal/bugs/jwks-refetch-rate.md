# jwks-refetch-rate: one user's tokens could open the outage grace for everyone

Status: open

Found by a model testing the login. One expired token a second tripped the provider's rate limit, and 26 of 45 renewals with that token then succeeded.

**Cause.** Each expired or forged token requested a fetch, up to one a second, and every failed fetch counted as an outage.

**Fix.** An expired token uses a result of up to 15 s ago. After five fetches in a minute, further ones are 6 s apart. A 429 is no outage, and its `Retry-After` is honored for up to a minute. Nor is any other failure after more than five fetches in a minute, since some limiters answer 503 or drop packets. An HTTPS redirect is followed, because it too looked like a permanent outage.

A service cannot see the fetches of others that share its address at the provider. If that provider's limiter answers something other than 429, it must allow 15 fetches a minute for each service.

The grace itself stays. While the provider is down, no token can be renewed, so without it every viewer would stop when its pass expires. `outage_grace_seconds: 0` turns it off.

**Cost.** The grace opens up to 15 s later, or a minute while forged tokens arrive. A new key then waits up to 6 s.

**Tests.** `JwksTest.expiredTokensShareOneFetch` and `rateLimitOpensNoGrace`, `access/expired_tokens_trip_jwks_rate_limit`.
