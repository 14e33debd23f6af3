# access-2: a server that listens on a wildcard copies from another ISP

Status: fixed

Found by a model testing publishing and servers. All copied bytes came from an ISP at 100 times the cost, beside an idle server in the same PID. It is another trigger of [field-8](field-8.md).

**Cause.** The server asked for the sources nearest to `0.0.0.0`, which no map has.

**Fix.** The tracker takes a wildcard for the caller's address.

**Limit.** A server that listens on a private address behind a NAT is still unmapped, unless its credential attests the public one.

**Test.** `ServerCopyTest.wildcardIsLocatedAtTheCallersAddress` fails without the fix. The reproduction passes with both wildcards.

**Remaining limit.** A server that listens on an unmapped private address may copy from distant servers.
