# inflated-cross-isp: a change of leader inflated the cross-ISP share

Status: fixed

A model following the launch guide saw up to 15 points too much around restarts, with all viewers in one ISP.

**Cause.** The share was computed from the origins' bytes, which viewers repeat until they are acknowledged, and from leases' bytes, which they send once. A failover lost only the latter.

**Fix.** The weights of peers, servers and origins now all come from viewing reports. Leases only tell which fraction of the peers' bytes, and of the servers', crossed ISPs. That is computed for each ISP and cohort, or each title, before rows are added up.
The result is exact if a row's peers are all inside or all outside its ISP. Otherwise lost lease counts make the sample smaller, without a bias. Servers' unassigned bytes now count like their assigned ones. Samples of 92c502a9 keep their formula. Each row has four more series.

Telling the viewer each source's ISP would be exact, but needs a field in every assignment and report, and older viewers would still need the estimate.

**Tests.** `SavingsQueryTest` has two ISPs, of which one lost five sixths of its lease counts. `operations/restart_inflates_cross_isp_share` gave 64.9% for an expected 64.9%. An earlier run on a busy machine ended in its setup, with an offload of 19.6% against the required 20%.
