package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The part of an exchange that a client sends as a source.
 *
 * @param port the source's HTTP port; the host is always the sender's verified address
 * @param budget the shard may grant a lease while fewer than this many are charged to the source
 * @param leaseLimit the shard replaces, and does not renew, leases beyond this many
 * @param loadPercent how busy the source is apart from its leases
 * @param clockMs the source's monotonic time, on which its tickets expire
 * @param alternateEndpoint where a dual-stack server listens in the other address family
 * @param budgetCells the cells in which the budget is one higher
 * @param leaseLimitCells the same for the lease limit
 * @param slotKilobitsPerSecond the rate that an upload can expect; 0 if the source takes only
 *     leases of whole slots
 */
public record Offer(
    int port,
    int budget,
    int leaseLimit,
    int loadPercent,
    long clockMs,
    HoldingsUpdate update,
    @OptionalField @Nullable Endpoint alternateEndpoint,
    @OptionalField(omitsDefault = true) long budgetCells,
    @OptionalField(omitsDefault = true) long leaseLimitCells,
    @OptionalField(omitsDefault = true) int slotKilobitsPerSecond) {
  public Offer {
    Arguments.checkRange("port", port, 1, 65_535);
    Arguments.checkRange("leaseLimit", leaseLimit, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("budget", budget, 0, leaseLimit);
    Arguments.checkRange("loadPercent", loadPercent, 0, 100);
    Arguments.checkRange("slotKilobitsPerSecond", slotKilobitsPerSecond, 0, Integer.MAX_VALUE);
    if (budget == leaseLimit && (budgetCells & ~leaseLimitCells) != 0) {
      throw new IllegalArgumentException("budgetCells has cells that leaseLimitCells lacks");
    }
    if (alternateEndpoint != null) {
      Arguments.checkRange("port of alternateEndpoint", alternateEndpoint.port(), 1, 65_535);
    }
  }

  /** Creates the offer of a source with one address and only whole slots. */
  public Offer(
      int port, int budget, int leaseLimit, int loadPercent, long clockMs, HoldingsUpdate update) {
    this(port, budget, leaseLimit, loadPercent, clockMs, update, null);
  }

  /** Creates the offer of a source with only whole slots. */
  public Offer(
      int port,
      int budget,
      int leaseLimit,
      int loadPercent,
      long clockMs,
      HoldingsUpdate update,
      @Nullable Endpoint alternateEndpoint) {
    this(port, budget, leaseLimit, loadPercent, clockMs, update, alternateEndpoint, 0, 0, 0);
  }

  Offer withClock(long newClockMs) {
    return new Offer(
        port,
        budget,
        leaseLimit,
        loadPercent,
        newClockMs,
        update,
        alternateEndpoint,
        budgetCells,
        leaseLimitCells,
        slotKilobitsPerSecond);
  }

  public Offer withAlternateEndpoint(@Nullable Endpoint endpoint) {
    return new Offer(
        port,
        budget,
        leaseLimit,
        loadPercent,
        clockMs,
        update,
        endpoint,
        budgetCells,
        leaseLimitCells,
        slotKilobitsPerSecond);
  }
}
