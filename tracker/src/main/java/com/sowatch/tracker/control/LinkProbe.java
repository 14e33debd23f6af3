package com.sowatch.tracker.control;

import com.sowatch.replication.Messenger;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Pings the members, since the control leader's polls do not show the links between other nodes.
 * Only links within a group affect the placement. One thread probes; any thread may ask.
 */
final class LinkProbe {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A single late or lost response is common on a busy node. */
  static final int MIN_SAMPLE_COUNT = 3;

  private static final String PING = "node.ping";
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  /** A running node sends its own pings at shorter intervals. */
  private static final Duration SILENCE_TIMEOUT = PING_TIMEOUT.plus(INTERVAL.multipliedBy(2));

  private enum Outcome {
    TIMELY,
    LATE,
    FAILED
  }

  /** Counts consecutive pings: those that a running node missed, and those that failed. */
  private record Link(int slowCount, int failureCount) {}

  private final Messenger messenger;
  private final Duration electionTimeout;
  private final LongSupplier nanoClock;
  private final Map<Integer, Long> lastPingNsBySenderId = new ConcurrentHashMap<>();
  private volatile Map<Integer, Link> linksByNodeId = Map.of();
  private int roundCount;

  LinkProbe(Messenger messenger, Duration electionTimeout, LongSupplier nanoClock) {
    this.messenger = messenger;
    this.electionTimeout = electionTimeout;
    this.nanoClock = nanoClock;
    messenger.registerNonBlockingHandler(
        PING,
        (senderId, request) -> {
          lastPingNsBySenderId.put(senderId, nanoClock.getAsLong());
          return CompletableFuture.completedFuture(request);
        });
  }

  /** Pings the members that share a group with {@code selfId}, and the next of the others. */
  void probeMembers(Layout layout, int selfId) throws InterruptedException {
    Set<Integer> nodeIds = new TreeSet<>();
    layout.groups().stream()
        .map(Placement::getHostIds)
        .filter(hostIds -> hostIds.contains(selfId))
        .forEach(nodeIds::addAll);
    List<Integer> memberIds = layout.getMemberIds();
    List<Integer> otherIds =
        memberIds.stream().filter(id -> id != selfId && !nodeIds.contains(id)).toList();
    if (!otherIds.isEmpty()) {
      nodeIds.add(otherIds.get(Math.floorMod(roundCount++, otherIds.size())));
    }
    nodeIds.removeIf(id -> id == selfId || !memberIds.contains(id));
    probeNodes(nodeIds);
  }

  void probeNodes(Collection<Integer> nodeIds) throws InterruptedException {
    Map<Integer, CompletableFuture<Outcome>> outcomes = new TreeMap<>();
    nodeIds.forEach(nodeId -> outcomes.put(nodeId, sendPing(nodeId)));
    Map<Integer, Link> links = new TreeMap<>(linksByNodeId);
    for (var each : outcomes.entrySet()) {
      Outcome outcome = NodeRpc.awaitResult(each.getValue());
      boolean hasFailed = outcome == Outcome.FAILED;
      // A node that was down must not count as slow on its return: no move would seem to be due.
      boolean isSlow = outcome == Outcome.LATE || (hasFailed && isRunning(each.getKey()));
      Link previous = linksByNodeId.getOrDefault(each.getKey(), new Link(0, 0));
      links.put(
          each.getKey(),
          new Link(isSlow ? previous.slowCount + 1 : 0, hasFailed ? previous.failureCount + 1 : 0));
    }
    linksByNodeId = links;
  }

  NodeReport.Links getLinks() {
    return new NodeReport.Links(listNodeIds(Link::slowCount), listNodeIds(Link::failureCount));
  }

  private boolean isRunning(int nodeId) {
    Long pingNs = lastPingNsBySenderId.get(nodeId);
    return pingNs != null && nanoClock.getAsLong() - pingNs < SILENCE_TIMEOUT.toNanos();
  }

  private List<Integer> listNodeIds(ToIntFunction<Link> counter) {
    return linksByNodeId.entrySet().stream()
        .filter(each -> counter.applyAsInt(each.getValue()) >= MIN_SAMPLE_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Outcome> sendPing(int nodeId) {
    long startNs = nanoClock.getAsLong();
    return messenger
        .sendRequestWithoutHandoff(nodeId, PING, new byte[1], PING_TIMEOUT)
        .handle((_, failure) -> {
          if (failure != null) {
            return Outcome.FAILED;
          }
          return nanoClock.getAsLong() - startNs > electionTimeout.toNanos()
              ? Outcome.LATE
              : Outcome.TIMELY;
        });
  }
}
