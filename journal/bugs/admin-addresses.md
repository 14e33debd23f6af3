# admin-addresses: only the first address of a tracker's host name was used

Status: fixed

Left over from [field-2](field-2.md). With the first of two addresses dead, even `status` failed.

**Cause.** The JDK's HTTP client connects only to the first address.

**Fix.** `AdminClient` treats each address as one more tracker, after the preferred address of every URL, and remembers the one that answered. It reaches them through the SDK's `DirectedClient`, which now streams, as backups and maps need. Attempts never overlap, and a failed one counts as an unknown outcome of a write.

**Cost.** If no tracker answers, a command waits for each address.

**Tests.** Three in `AdminClientTest` fail with the first address only: `secondAddressOfANameStreamsBothWaysOverTls`, `secondAddressNeedsACertificateForTheName` and `clientLeavesAStaleOrSilentAddressOfAName`. On real processes, commands, a server and an account service worked through the second address.
