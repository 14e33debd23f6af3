package com.sowatch.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * States that the exchange was applied and that everything up to it is committed.
 *
 * @param isEchoFresh whether the echoed stamp was valid; if not, the offer's budget was ignored
 * @param intervalMs the longest time until the next exchange
 * @param holdingsSequence the number of the holdings that the shard has stored
 * @param leaseCount the most leases that are charged to the sender, as a source, in any cell
 * @param demandWeight how much this shard would gain from idle slots, relative to other shards
 * @param storedHoldings for {@link Purpose#AUDIT}, as many scopes as fit, in ascending order
 * @param idleCells the cells in which fewer than {@code leaseCount} leases are charged
 * @param mapping the datagram's origin, unless the exchange had that origin's cookie
 * @param returnDelayMs if the next exchange gets no answer, the sender returns this long after it
 *     was due, and again after {@link #getReturnSpacingMs}; 0 leaves that to the sender
 */
public record Acknowledgement(
    Stamp stamp,
    boolean isEchoFresh,
    int intervalMs,
    long holdingsSequence,
    int leaseCount,
    int demandWeight,
    List<RangeExtension> extensions,
    List<Holding> storedHoldings,
    @OptionalField(omitsDefault = true) long idleCells,
    @OptionalField @Nullable Mapping mapping,
    @OptionalField int returnDelayMs) {
  /** From this {@link #demandWeight} on, a viewer in a peer's own ISP lacks a near source. */
  public static final int SAME_ISP_WEIGHT = 64;

  private static final int POLLING_RETURN_COUNT = 2;
  private static final int SPARSE_RETURN_COUNT = 6;

  public Acknowledgement {
    Arguments.checkRange("intervalMs", intervalMs, 100, Timing.LEASE_MS);
    Arguments.checkRange("returnDelayMs", returnDelayMs, 0, 65_535);
    Arguments.checkRange("leaseCount", leaseCount, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("demandWeight", demandWeight, 0, 65_535);
    Arguments.checkRange("extension count", extensions.size(), 0, Limits.MAX_LIST_SIZE);
  }

  public Acknowledgement(
      Stamp stamp,
      boolean isEchoFresh,
      int intervalMs,
      long holdingsSequence,
      int leaseCount,
      int demandWeight,
      List<RangeExtension> extensions,
      List<Holding> storedHoldings,
      long idleCells) {
    this(
        stamp,
        isEchoFresh,
        intervalMs,
        holdingsSequence,
        leaseCount,
        demandWeight,
        extensions,
        storedHoldings,
        idleCells,
        null,
        0);
  }

  /**
   * Returns how many times to return this gives. They outlast the three intervals in which a
   * tracker with a third of the needed capacity answers every viewer once.
   */
  public int getReturnCount() {
    return returnDelayMs == 0 ? 0 : isSparse() ? SPARSE_RETURN_COUNT : POLLING_RETURN_COUNT;
  }

  /** Returns the time from one return to the next. */
  public int getReturnSpacingMs() {
    return isSparse() ? Math.max(returnDelayMs, Timing.SPARSE_SPACING_MS) : returnDelayMs;
  }

  private boolean isSparse() {
    return intervalMs >= Timing.MIN_SPARSE_INTERVAL_MS;
  }

  /** Returns an upper bound on the leases that are charged to the sender. */
  public SlotTime getLeasedTime() {
    return leaseCount == 0 ? SlotTime.NONE : SlotTime.of(leaseCount - 1, ~idleCells);
  }
}
