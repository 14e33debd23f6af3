# answers-7: trackers were ready with advertised addresses that nobody can use

Status: fixed

Found by a model testing maps and operator commands. With port 0 in `public_address` no server registered, and with `https` in the `admin.url` of a plain listener no map could be pushed. They are more triggers of [access-10](access-10.md).

**Cause.** Only bound addresses were checked.

**Fix.** These values, a wildcard or too high a port in `public_address`, and a URL without a host stop the start with the key and its line. Still accepted, since each can work: another scheme at another address (a proxy), a wildcard in the URL (one host), and two seeds at one address (a replacement).

**Test.** `AdvertisedAddressTest` failed before the fix.
