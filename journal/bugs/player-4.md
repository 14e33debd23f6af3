# player-4: a source kept reporting its former private address

Status: fixed

Found by a model testing the SDK and `watch`. After 33 s offline, a source returned with another private address, and a viewer in its home got 0 of 43 pieces from it.

**Cause.** The address was read only when the mapping changed, and the router gave the new address the same public port.

**Fix.** It is also read with an acknowledgement, at most every 10 s.

**Test.** `ConnectivityReporterTest.newPrivateAddressIsAdoptedUnderAnUnchangedMapping` failed without the fix. The reproduction passes.
