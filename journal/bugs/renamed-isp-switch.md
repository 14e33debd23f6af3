# renamed-isp-switch: `peers off --isp` ends when the map renames that ISP

Status: fixed

Found by a model testing the operator's tools. A followed ALTO server renamed `acme` to `acme-br`, and 14 of 24 MB came from peers again, with no warning. `drain-cluster` had the same fault.

**Cause.** The policy has names, which were compared with the map only when they were written.

**Fix.** The transaction that commits a map version also extends the policy, so no tracker has one without the other. A new ISP inherits the setting with any address of a removed one. A new PID inherits a drain only if none of its addresses belonged to an undrained PID, because a coarser map could otherwise drain every server.
Addresses that pass to an existing ISP, or leave the map, follow their new owner's setting. `status` warns of every name that the policy has and the map lacks.

**Rejected.** Storing prefixes in the policy: an ISP's later prefixes would miss the setting, and the policy is one value of the control table.

**Tests.** `operations/renamed_isp_ends_peers_off`, `FleetTest.renamedIspAndPidKeepTheirPolicy`, `PolicyNamesTest`.
