package com.sowatch.lab.baseline;

import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.lab.history.TitleValues;
import com.sowatch.lab.scenario.Network;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.RetentionValue;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The sticky baseline's eviction by popularity. A device knows each title's true share of views and
 * its own ISP's share of viewers, but not who holds what. Hot titles are in enough caches and cold
 * ones are seldom needed, so the value peaks between them. journal/sticky-baseline.md has the
 * tuning.
 */
public final class PopularityValues implements TitleValues {
  private static final int PEAK_VALUE = 170;

  /** The mean number of viewers in the device's ISP of the most valuable titles. */
  private static final double PEAK_VIEWER_COUNT = 0.9;

  // What each doubling above, and each halving below, that number takes from the value.
  private static final double HOT_SLOPE = 6;
  private static final double COLD_SLOPE = 8;

  /**
   * A random list names the viewers of a hot title, so they must keep enough of it to be useful.
   */
  private static final int PLAYING_BONUS = 40;

  /** Gumbel quantiles, which make devices prefer different titles. */
  private static final double[] NOISE =
      IntStream.range(0, 256)
          .mapToDouble(index -> -4 * computeLog2(-StrictMath.log((index + 0.5) / 256)))
          .toArray();

  private final World world;
  private final double[] titleLogarithms;
  private final double[] ispLogarithms;

  public PopularityValues(World world) {
    this.world = world;
    titleLogarithms =
        IntStream.range(0, world.scenario().catalogue().titles())
            .mapToDouble(titleId -> computeLog2(world.titles().getViewShare(titleId)))
            .toArray();
    Network network = world.scenario().network();
    ispLogarithms =
        Arrays.stream(
                SyntheticNetwork.computeIspShares(
                    network.isps(), network.largestIspShare(), network.ispZipf()))
            .map(
                share -> computeLog2(share * world.scenario().getViewerCount() / PEAK_VIEWER_COUNT))
            .toArray();
  }

  /** A title that an event publishes counts as the most popular. */
  @Override
  public int computeValue(long peerId, int titleId, boolean isPlaying) {
    double doublingCount =
        titleLogarithms[titleId < titleLogarithms.length ? titleId : 0]
            + ispLogarithms[world.geography().getIsp(PeerIds.getLocation(peerId))];
    double value =
        PEAK_VALUE
            - (doublingCount > 0 ? HOT_SLOPE : -COLD_SLOPE) * doublingCount
            + (isPlaying ? PLAYING_BONUS : 0)
            + NOISE[
                Math.floorMod(Hashing.mixBits(Hashing.mixBits(peerId) + titleId), NOISE.length)];
    return Math.clamp(Math.round(value), RetentionValue.MIN_VALUE, RetentionValue.MAX_VALUE);
  }

  private static double computeLog2(double value) {
    return StrictMath.log(value) / StrictMath.log(2);
  }
}
