package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The tracker cluster.
 *
 * @param zones tracker {@code index} is in zone {@code index % zones}
 * @param roundTrip between any client and any tracker
 * @param admissionLimit each tracker's limit, as a multiple of the mean tracker's steady load
 * @param serverPrice null for the product's default
 * @param timing applies to simulated trackers only
 */
public record Trackers(
    @Range(min = 1, max = 1_000) int count,
    @Range(min = 1, max = 4_096) int shards,
    @Default("1") @Range(min = 1, max = 1_000) int zones,
    @Range(max = 10) Duration roundTrip,
    @Range(min = 0.01) @Nullable Double admissionLimit,
    @Range(max = 1_000) @Nullable Double serverPrice,
    @Default("true") boolean splitHotTitles,
    @Default("{}") Timing timing) {
  /**
   * How long simulated trackers take.
   *
   * @param commitDelay from sealing a batch to sending its replies
   * @param electionTimeout an election ends one to two of these after the leader is lost
   * @param catchUpTime before a restarted replica votes and counts toward commits
   * @param routingDelay the longest time for a routing table to reach a leader
   * @param mapDelay the longest time for a map version to reach a leader
   */
  public record Timing(
      @Default("5ms") @Range(max = 60) Duration commitDelay,
      @Default("600ms") @Range(min = 0.02, max = 60) Duration electionTimeout,
      @Default("5s") Duration catchUpTime,
      @Default("200ms") Duration routingDelay,
      @Default("2s") Duration mapDelay) {}

  Trackers withCount(int newCount) {
    return new Trackers(
        newCount, shards, zones, roundTrip, admissionLimit, serverPrice, splitHotTitles, timing);
  }
}
