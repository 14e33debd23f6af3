# viewer-16: the gateway refused its own IPv6 URL

Status: fixed

Found by a model testing the SDK and `watch`. It answered 421.

**Cause.** It printed `[0:0:0:0:0:0:0:1]`, and accepts only `[::1]`.

**Fix.** It prints the short form.

**Test.** `PlayerGatewayTest.answersItsOwnUrlIfTheJvmPrefersIpv6` failed without the fix. The script got 206.
