package com.sowatch.core.retention;

import com.sowatch.protocol.RetentionValue;
import java.util.stream.IntStream;

/**
 * The worth of one more copy of a piece: the delivery cost that it saves in an hour online. See
 * journal/retention.md.
 */
public final class RetentionModel {
  /** Copies are counted for blocks of this many pieces, by who holds the middle one. */
  public static final int BLOCK_PIECE_COUNT = 32;

  /**
   * Each other copy that is online now multiplies the chance of a later miss by this much. Its
   * holder may have left by then, or be busy.
   */
  private static final double MISS_FACTOR = 0.45;

  /** The same for a title whose bitrate needs several slots, which one holder often lacks. */
  private static final double MULTI_SLOT_MISS_FACTOR = 0.62;

  /** A server usually lies outside the ISP of a rare title's viewer, and then costs twice. */
  private static final double SERVER_SURCHARGE = 0.8;

  /** Of the viewers that connect only to open peers, the share that also finds no relay. */
  private static final double UNRELAYED_SHARE = 0.3;

  /** The value of saving one fetch an hour. */
  static final int UNIT_VALUE = 160;

  private static final int MAX_COPY_COUNT = 63;
  private static final double[] MISS_SHARES = computePowers(MISS_FACTOR);
  private static final double[] MULTI_SLOT_MISS_SHARES = computePowers(MULTI_SLOT_MISS_FACTOR);

  /**
   * The other online copies of a block at peers that have slots and that most viewers can reach.
   * The open ones, which every viewer can reach, are among them.
   */
  public record Copies(int ispCount, int ispOpenCount, int totalCount, int totalOpenCount) {}

  private RetentionModel() {}

  /**
   * Returns a {@link RetentionValue#value}.
   *
   * @param ispFetchRate fetches an hour of one piece of the title, in the holder's ISP
   * @param totalFetchRate the same in all ISPs
   * @param restrictedShare for an open holder, the share of viewers that reach only open peers;
   *     else 0
   * @param isMultiSlot whether the title's viewers need more than one slot
   */
  public static int computeValue(
      double ispFetchRate,
      double totalFetchRate,
      Copies others,
      double restrictedShare,
      boolean isMultiSlot) {
    double[] missShares = isMultiSlot ? MULTI_SLOT_MISS_SHARES : MISS_SHARES;
    double saving =
        ispFetchRate
                * computeMissShare(
                    missShares, others.ispCount, others.ispOpenCount, restrictedShare)
            + SERVER_SURCHARGE
                * totalFetchRate
                * computeMissShare(
                    missShares, others.totalCount, others.totalOpenCount, restrictedShare);
    // The exponent and the top of the mantissa are a logarithm that is the same on every machine.
    long logarithm = Double.doubleToRawLongBits(saving) - Double.doubleToRawLongBits(1);
    return Math.clamp(
        UNIT_VALUE + Math.floorDiv(logarithm, (1L << 52) / RetentionValue.STEPS_PER_DOUBLING),
        RetentionValue.MIN_VALUE,
        RetentionValue.MAX_VALUE);
  }

  private static double computeMissShare(
      double[] missShares, int count, int openCount, double restrictedShare) {
    double share = UNRELAYED_SHARE * restrictedShare;
    return (1 - share) * missShares[Math.min(count, MAX_COPY_COUNT)]
        + share * missShares[Math.min(openCount, MAX_COPY_COUNT)];
  }

  private static double[] computePowers(double factor) {
    return IntStream.rangeClosed(0, MAX_COPY_COUNT)
        .mapToDouble(count -> StrictMath.pow(factor, count))
        .toArray();
  }
}
