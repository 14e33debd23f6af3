# announced-family: a server's restart without trackers removed it from IPv6 descriptors

Status: fixed

Found by a model [testing the fix](../testing-outage-and-disk-fixes.md) of [K25](K25.md), which caused it. A dual-stack server restarted on the same addresses, and the account service had no IPv6 route to it.

**Cause.** A location has one entry for each of a server's families. The announced IPv4 address answered and the IPv6 one did not, so it replaced that entry.

**Fix.** A report applies only to the entry of its own family.

**Cost.** None. The other family's address is not announced, as before.

**Tests.** `MovedServersTest.reportStartsNoCheckOfTheOtherFamilysAddress` and `viewer/restarted_server_keeps_ipv6`.
