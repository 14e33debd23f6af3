# answers-3: a feed made all costs inside an ISP equal

Status: fixed

Found by a model testing maps and operator commands. The operator's map had the cost 10 inside the ISP and no diagonal, so a PID cost itself 5. A feed of 1, 11 and 21 gave 10, 10 and 10.

**Cause.** The range for scaling ignored the default diagonal, and the feed then overwrote it.

**Fix.** A range of one value extends to the default diagonal. Other ranges keep the feed's order already; extending them too would have changed the costs of stored maps that work.

**Cost.** The upgrade changes the costs of a stored version ([splits-3](splits-3.md)).

**Test.** `IspFeedTest.feedOrdersAnIspWithOneCostAndNoDiagonal` failed before the fix.
