package com.sowatch.tracker.control;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.source.runtime.MonotonicClock;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's wall clock, by which credentials expire, with the members' clocks. One
 * thread probes; any thread may ask.
 */
final class ClockProbe {
  static final Duration INTERVAL = Duration.ofSeconds(2);

  /** At most one of them is this node. */
  private static final int SAMPLE_COUNT = 2;

  private static final long MAX_OFFSET_MS = Duration.ofMinutes(5).toMillis();
  private static final NodeRpc.Method<Boolean, Long> WALL_CLOCK =
      new NodeRpc.Method<>("node.wall-clock", Boolean.class, Long.class, Duration.ofSeconds(1));

  private static final NodeRpc.Method<Boolean, Long[]> WITNESS_CLOCKS =
      new NodeRpc.Method<>(
          "node.witness-clocks", Boolean.class, Long[].class, Duration.ofSeconds(1));

  private final NodeRpc rpc;

  /** By host, its Unix time minus this node's monotonic time. */
  private final Cache<InetAddress, Long> witnessOriginsMs;

  private volatile String problem = "";
  private volatile @Nullable String disagreement;
  private int nextIndex;

  ClockProbe(NodeRpc rpc) {
    this(rpc, Ticker.systemTicker());
  }

  ClockProbe(NodeRpc rpc, Ticker ticker) {
    this.rpc = rpc;
    witnessOriginsMs =
        CacheBuilder.newBuilder()
            .ticker(ticker)
            .maximumSize(100)
            .expireAfterWrite(Duration.ofMinutes(2))
            .build();
    rpc.registerHandler(WALL_CLOCK, _ -> System.currentTimeMillis());
    rpc.registerHandler(WITNESS_CLOCKS, _ -> readWitnessClocks());
  }

  Long[] readWitnessClocks() {
    // A stream of the cache itself fails, since its size includes expired entries.
    return new HashMap<>(witnessOriginsMs.asMap())
        .values().stream().map(originMs -> originMs + MonotonicClock.readMs()).toArray(Long[]::new);
  }

  /** Records the Unix time of a server's, an account service's or a web gateway's host. */
  void recordWitness(InetAddress address, long timeMs) {
    witnessOriginsMs.put(address, timeMs - MonotonicClock.readMs());
  }

  /** Asks all members only if the next two do not both confirm this node's clock. */
  void probeNodes(List<Integer> memberIds) throws InterruptedException {
    List<Integer> sampleIds =
        IntStream.range(0, Math.min(SAMPLE_COUNT, memberIds.size()))
            .mapToObj(_ -> memberIds.get(Math.floorMod(nextIndex++, memberIds.size())))
            .toList();
    if (disagreement != null
        || measureOffsets(sampleIds).stream()
                .filter(offsetMs -> Math.abs(offsetMs) <= MAX_OFFSET_MS)
                .count()
            < sampleIds.size()) {
      List<Long> offsetsMs = measureOffsets(memberIds);
      disagreement = describeDisagreement(offsetsMs);
      problem =
          disagreement == null
              ? ""
              : describeProblem(offsetsMs, memberIds.size(), measureWitnessOffsets(memberIds));
    }
  }

  private List<Long> measureOffsets(List<Integer> nodeIds) throws InterruptedException {
    long startMs = System.currentTimeMillis();
    Collection<Long> timesMs = rpc.callNodes(nodeIds, WALL_CLOCK, true).values();
    long endMs = Math.max(startMs, System.currentTimeMillis());
    // A time within the call is no offset, however long this process was paused.
    return timesMs.stream().map(timeMs -> Math.clamp(timeMs, startMs, endMs) - timeMs).toList();
  }

  private List<Long> measureWitnessOffsets(List<Integer> nodeIds) throws InterruptedException {
    return rpc.callNodes(nodeIds, WITNESS_CLOCKS, true).values().stream()
        .flatMap(Arrays::stream)
        .map(timeMs -> System.currentTimeMillis() - timeMs)
        .toList();
  }

  /**
   * Like {@link #describeOffset}, with the witnesses' clocks. They decide if the members have no
   * majority, as they do for the account services. A majority sets the time of credentials even if
   * it is wrong, so the witnesses then only show which clocks to correct.
   */
  static String describeProblem(
      List<Long> offsetsMs, int memberCount, List<Long> witnessOffsetsMs) {
    String majorityProblem = describeOffset(offsetsMs, memberCount);
    boolean isWitnessed = isMajorityNear(witnessOffsetsMs, witnessOffsetsMs.size(), 0);
    if (!majorityProblem.isEmpty()) {
      return isWitnessed
          ? "the other trackers' clocks differ by over 5 minutes from its own and the servers' and"
              + " account services'; correct those trackers"
          : majorityProblem;
    }
    return !isWitnessed
            && !isMajorityNear(offsetsMs, memberCount, 0)
            && offsetsMs.stream()
                .anyMatch(
                    offsetMs -> isMajorityNear(witnessOffsetsMs, witnessOffsetsMs.size(), offsetMs))
        ? "its clock differs by over 5 minutes from another tracker's, and from the servers' and"
            + " account services'"
        : "";
  }

  private static boolean isMajorityNear(List<Long> offsetsMs, int voterCount, long targetMs) {
    return 2 * offsetsMs.stream().filter(each -> Math.abs(each - targetMs) <= MAX_OFFSET_MS).count()
        > voterCount;
  }

  /** Returns why this node's clock counts as wrong, or an empty string. */
  String getProblem() {
    return problem;
  }

  @Nullable String findDisagreement() {
    return disagreement;
  }

  /** Returns null unless any member's clock differs, with or without a majority on either side. */
  static @Nullable String describeDisagreement(List<Long> offsetsMs) {
    long count = offsetsMs.stream().filter(offsetMs -> Math.abs(offsetMs) > MAX_OFFSET_MS).count();
    return count == 0
        ? null
        : "its clock differs by over 5 minutes from %d of the trackers'; compare each with a time server"
            .formatted(count);
  }

  /**
   * Returns an empty string unless a majority of the members agree on another time. No member of
   * that majority can then find its own clock wrong.
   *
   * @param offsetsMs how far this node is ahead of each member that answered
   */
  static String describeOffset(List<Long> offsetsMs, int memberCount) {
    List<Long> largeOffsetsMs =
        offsetsMs.stream().filter(offsetMs -> Math.abs(offsetMs) > MAX_OFFSET_MS).sorted().toList();
    for (int last = memberCount / 2; last < largeOffsetsMs.size(); last++) {
      long offsetMs = largeOffsetsMs.get(last);
      if (offsetMs - largeOffsetsMs.get(last - memberCount / 2) <= MAX_OFFSET_MS) {
        return "its clock is "
            + Math.round(Math.abs(offsetMs) / 1000.0)
            + (offsetMs > 0 ? " s ahead of" : " s behind")
            + " the other trackers'";
      }
    }
    return "";
  }
}
