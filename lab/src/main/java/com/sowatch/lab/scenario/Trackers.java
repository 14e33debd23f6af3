package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import com.sowatch.core.Traversal;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tracker cluster.
 *
 * @param zones tracker i is in zone i modulo this number
 * @param roundTrip between any client and any tracker
 * @param admissionLimit each tracker's limit, as a multiple of the mean tracker's steady load
 * @param packetLimit the datagrams a second that reach each tracker from the end of the warm-up, as
 *     a multiple of the busiest tracker's steady load
 * @param sendLimit likewise the datagrams that a simulated tracker can send. Its network drops the
 *     others, and the same share of its replication traffic
 * @param cpuLimit likewise the exchanges that a simulated serving thread can handle, as a multiple
 *     of the busiest thread's steady load; replaces {@link Timing#exchangeMicroseconds}
 * @param limitRamp the time in which those limits fall to their values
 * @param serverPrice null for the product's default
 * @param copyBudgetPercent above 0, every uploader also allows copies, without a limit of its own
 * @param timing applies to simulated trackers only
 */
public record Trackers(
    @Range(min = 1, max = 1_000) int count,
    @Range(min = 1, max = 4_096) int shards,
    @Default("1") @Range(min = 1, max = 1_000) int zones,
    @Range(max = 10) Duration roundTrip,
    @Range(min = 0.01) @Nullable Double admissionLimit,
    @Range(min = 0.01) @Nullable Double packetLimit,
    @Range(min = 0.01) @Nullable Double sendLimit,
    @Range(min = 0.01) @Nullable Double cpuLimit,
    @Default("0s") Duration limitRamp,
    @Range(max = 1_000) @Nullable Double serverPrice,
    @Default("on") Traversal traversal,
    @Default("0") @Range(max = 100) int copyBudgetPercent,
    @Default("true") boolean splitHotTitles,
    @Default("{}") Timing timing) {
  private static final double RAMP_START_LIMIT = 1.25;

  /**
   * How long simulated trackers take.
   *
   * @param commitDelay from sealing a batch to sending its replies
   * @param electionTimeout an election ends one to two of these after the leader is lost
   * @param catchUpTime before a restarted replica votes and counts toward commits
   * @param routingDelay the longest time for a routing table to reach a leader
   * @param mapDelay the longest time for a map version to reach a leader
   * @param exchangeMicroseconds a serving thread's time for one acknowledged exchange
   * @param processCores each tracker's CPU quota from the end of the warm-up, which also has to
   *     cover replication and periodic tasks; null for none
   * @param measuresSchedulingDelay false models trackers that do not adapt to that quota
   * @param coldCostFactor multiplies that time at a restart
   * @param compileTime after a restart, in which that factor falls to 1
   * @param packetQueue how long datagrams beyond {@code packetLimit} may wait, as in a tunnel
   * @param measuresSendLoss false if {@code sendLimit} applies outside the machine
   */
  public record Timing(
      @Default("5ms") @Range(max = 60) Duration commitDelay,
      @Default("600ms") @Range(min = 0.02, max = 60) Duration electionTimeout,
      @Default("5s") Duration catchUpTime,
      @Default("200ms") Duration routingDelay,
      @Default("2s") Duration mapDelay,
      @Default("16") @Range(max = 1_000_000) double exchangeMicroseconds,
      @Range(min = 0.001, max = 1_000) @Nullable Double processCores,
      @Default("true") boolean measuresSchedulingDelay,
      @Default("4") @Range(min = 1, max = 100) double coldCostFactor,
      @Default("20s") @Range(min = 0.001) Duration compileTime,
      @Default("0s") @Range(max = 60) Duration packetQueue,
      @Default("true") boolean measuresSendLoss) {}

  public boolean hasCapacityLimit() {
    return packetLimit != null || sendLimit != null || cpuLimit != null;
  }

  /** Returns whether the steady load alone exceeds a limit. */
  public boolean isAboveCapacity() {
    return Stream.of(packetLimit, sendLimit, cpuLimit)
        .anyMatch(limit -> limit != null && limit < 1);
  }

  /** Returns the value of {@code limit} at {@code elapsedMs} after the end of the warm-up. */
  public double applyLimitRamp(double limit, long elapsedMs) {
    if (elapsedMs >= limitRamp.toMillis() || limit >= RAMP_START_LIMIT) {
      return limit;
    }
    // The load over the limit grows evenly.
    double progress = (double) elapsedMs / limitRamp.toMillis();
    return 1 / ((1 - progress) / RAMP_START_LIMIT + progress / limit);
  }

  Trackers withCount(int newCount) {
    return new Trackers(
        newCount,
        shards,
        zones,
        roundTrip,
        admissionLimit,
        packetLimit,
        sendLimit,
        cpuLimit,
        limitRamp,
        serverPrice,
        traversal,
        copyBudgetPercent,
        splitHotTitles,
        timing);
  }
}
