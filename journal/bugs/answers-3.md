# answers-3: a feed made all costs inside an ISP equal

Status: fixed

Found by a model testing maps and operator commands. The operator's map had the cost 10 inside the ISP and no diagonal, so a PID cost itself 5. A feed of 1, 11 and 21 gave 10, 10 and 10.

**Cause.** The range for scaling ignored the default diagonal, and the feed then overwrote it.

**Fix.** A range of one value extends to the default diagonal. Other ranges keep the feed's order already; extending them too would have changed the costs of stored maps that work.

**Cost.** Combined costs are computed when a version is loaded, so the upgrade corrects a stored version under its old number and tag. A model that tried to break this fix showed that on a mixed cluster. The same holds for [maps-10](maps-10.md). Keeping the wrong computation for old versions would keep their wrong costs, so the changelog has a step that publishes a new version.

**Test.** `IspFeedTest.feedOrdersAnIspWithOneCostAndNoDiagonal` failed before the fix.
