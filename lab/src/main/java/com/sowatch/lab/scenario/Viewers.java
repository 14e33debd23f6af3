package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The population. Arrivals are a Poisson process at the rate that keeps its mean at {@code count}.
 *
 * @param devices null if every viewer is a new device with an empty cache
 * @param downlinkMbit log-uniformly distributed
 * @param slotMbit the rate that a slot promises
 * @param pollingShare the viewers that do not declare hints, like those of earlier releases
 */
public record Viewers(
    @Range(max = 100_000_000) int count,
    Sessions sessions,
    @Nullable Devices devices,
    Bounds downlinkMbit,
    @Range(min = 1) int cachePieces,
    @Default("true") boolean shareCachedTitles,
    @Default("8") @Range(min = 0.008) double slotMbit,
    @Default("0") @Range(max = 1) double pollingShare,
    @Default("{}") Faults faults,
    Map<String, ViewerClass> classes) {
  public Viewers {
    Shares.checkSum(classes.values().stream().mapToDouble(ViewerClass::share));
  }

  /**
   * What a viewer does. It watches each title to its end or for an exponential time.
   *
   * @param titles how many it watches in a row
   * @param randomStartShare the titles that start at a random piece instead of piece 0
   */
  public record Sessions(
      @Range(min = 1) Duration meanWatchTime,
      @Default("1") @Range(min = 1, max = 100) int titles,
      @Range(max = 1) double randomStartShare,
      @Range(max = 3_600) double seeksPerHour,
      @Range(max = 1) double leaveWithoutNoticeShare) {}

  /**
   * The devices from which viewers are drawn. Each keeps its id and its cache while it is offline.
   *
   * @param perViewer their number over {@code count}
   * @param earlierSessions how many sessions fill each cache before the run
   */
  public record Devices(
      @Range(min = 1, max = 10) double perViewer,
      @Default("20") @Range(max = 1_000) int earlierSessions) {}

  /** A kind of viewer. The optional components replace those of {@link Viewers}. */
  public record ViewerClass(
      @Range(max = 1) double share,
      @Range(max = 1_000) int slots,
      double uplinkMbit,
      @Nullable Bounds downlinkMbit,
      @Range(min = 1) @Nullable Integer cachePieces,
      @Nullable Faults faults) {}

  /**
   * Bad behaviour, as shares of the viewers that have slots. A viewer has at most one.
   *
   * @param unreachableShare accept no connection
   * @param slowShare run at {@code slowFactor} of their uplink for {@code slowDuration} in every
   *     {@code slowPeriod}
   * @param corruptShare corrupt {@code corruptPieceShare} of their uploads
   * @param falseHoldingsShare refuse the pieces that they report
   * @param falseAccusationShare report every peer that serves them as corrupt
   */
  public record Faults(
      @Default("0") @Range(max = 1) double unreachableShare,
      @Default("0") @Range(max = 1) double slowShare,
      @Default("0.25") @Range(max = 1) double slowFactor,
      @Default("30s") @Range(min = 0.1) Duration slowDuration,
      @Default("5m") @Range(min = 0.1) Duration slowPeriod,
      @Default("0") @Range(max = 1) double corruptShare,
      @Default("0.5") @Range(max = 1) double corruptPieceShare,
      @Default("0") @Range(max = 1) double falseHoldingsShare,
      @Default("0") @Range(max = 1) double falseAccusationShare) {
    public Faults {
      double sum =
          unreachableShare + slowShare + corruptShare + falseHoldingsShare + falseAccusationShare;
      if (sum > 1) {
        throw new IllegalArgumentException("the shares sum to " + sum + "; expected at most 1");
      }
    }
  }
}
