# drill-on-removed-address: a drill on a removed tracker's machine blocks production's admin writes

Status: fixed

Suspected in an [audit](../audit-core-and-upgrade.md), and reproduced by a model [testing the fixes](../testing-history-fixes.md). A backup was restored with a new node id on the address of a removed tracker. Both clusters then refused every admin write, withdrawals included. Release 0.4.0 does not have this bug.

**Cause.** The control leader calls removed trackers' addresses, to tell one that was down at its removal. Both ends took that connection for a contact between two foundings.

**Fix.** The hello of a connection to a removed node says so. Another founding still refuses it, but neither end records a contact. Ignoring hellos that name another node id was rejected, since it would hide leftover trackers after a restore with new ids.

**Cost.** One byte in such a hello. A drill on release 0.4.0 ignores it, and still refuses its own writes.

**Tests.** `TransportTest.callToARemovedNodeIsNoContactWithAnotherFounding` and `restore/drill_on_removed_address_blocks_writes`.
