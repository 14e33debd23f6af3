# jwks-refetch-rate: one user's tokens could open the outage grace for everyone

Status: fixed

Found by a model testing the login. One expired token a second tripped the provider's rate limit, and 26 of 45 renewals with that token then succeeded.

**Cause.** Each expired or forged token requested a fetch, up to one a second, and every failed fetch counted as an outage.

**Fix.** An expired token uses a result of up to 15 s ago. After five fetches in a minute, further ones are 6 s apart. A 429 is no outage, and its `Retry-After` is honored for up to a minute. Nor is any other failure after more than five fetches in a minute, since some limiters answer 503 or drop packets. An HTTPS redirect is followed, because it too looked like a permanent outage.

**Second fix.** A limit below 15 a minute, or a quota for an hour, could still be tripped: forged tokens caused 10 fetches a minute for ever, and so did the retries after a failure. `JwksSchedule` now allows 30 fetches and then two a minute, against one at rest. A failure after more than two fetches in a minute starts a minute of silence, and only the next one proves an outage.
My first version had a burst of 6, which honest expired tokens emptied, so that a rotated key would have been refused. They now leave 20 fetches to new keys.

A service cannot see the fetches of others that share its address at the provider. If that provider's limiter answers something other than 429, it must allow 3 fetches a minute and 150 an hour for each service.

The grace itself stays. While the provider is down, no token can be renewed, so without it every viewer would stop when its pass expires. `outage_grace_seconds: 0` turns it off.

**Cost.** The grace opens up to 30 s later, or 90 s after many fetches, and ends up to 30 s after a long outage. While forged tokens arrive, a new key waits up to 6 s. After three minutes of them, it is refused for up to 30 s, unless the provider has published it ahead.

**Tests.** `JwksScheduleTest`, `JwksTest.expiredTokensShareOneFetch`, `rateLimitOpensNoGrace` and `forgedTokensThatTripALowRateLimitOpenNoGrace`, and `access/expired_tokens_trip_jwks_rate_limit`.
