# open-4: retired servers hid a withdrawal from a cut-off account service

Status: fixed

Found by a model that tried to break the fix of [record-1](record-1.md), which caused it. With 24 retired servers and one that knew of the withdrawal, the viewer still played after 121 s.

**Cause.** The probe of [K22](K22.md) chose its three servers among the omitted ones too. A server that was known to be silent also counted as one of the three.

**Fix.** The probe asks servers of the trackers' last answer [first](probe-1.md), and silent ones in addition to the three. Not storing omitted servers was a mistake: [open-9](open-9.md).

**Cost.** A probe sends up to three more requests.

**Test.** `WithdrawalProbeTest.failedServersDoNotDisplaceTheOneThatKnows` fails without the fix. `LocationOutageTest` checks the probe's list.
