# removed-lease-measures: an upgrade broke queries, and changed the cross-ISP share of earlier days

Status: fixed

A model reviewing the [fix of the cross-ISP share](inflated-cross-isp.md) read both faults, and showed them in JUnit, the second with a real Prometheus. No release had this bug.

**Cause.** Trackers no longer exported the measures `assigned_bytes` and `cross_isp_bytes`, which operators' queries and trackers of 92c502a9 read. And once a row had any of the new measures, their share applied to all of its bytes: 100% for an expected 10%.

**Fix.** Trackers export both measures again, which is two more series in each row. The query keeps the samples of 92c502a9 apart, so they have their own formula in any period.

**Tests.** `ViewingMetricsTest.leaseBytesAlsoHaveTheMeasuresOfEarlierReleases`, `SavingsQueryTest.samplesBeforeAnUpgradeKeepTheirCrossIspShare`.
