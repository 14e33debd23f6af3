package com.sowatch.tracker.control;

import com.sowatch.replication.Messenger;
import com.sowatch.replication.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Pings the members, since the control leader's polls do not show the links between other nodes.
 * One thread probes; any thread may ask.
 */
final class LinkProbe {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A single late or lost response is common on a busy node. */
  static final int MIN_SAMPLE_COUNT = 3;

  private static final String PING = "node.ping";
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  private enum Outcome {
    TIMELY,
    LATE,
    FAILED
  }

  /** The last {@code sampleCount} pings had {@code outcome}. */
  private record Link(Outcome outcome, int sampleCount) {}

  private final Messenger messenger;
  private final Duration electionTimeout;
  private final LongSupplier nanoClock;
  private volatile Map<Integer, Link> linksByNodeId = Map.of();

  LinkProbe(Messenger messenger, Duration electionTimeout, LongSupplier nanoClock) {
    this.messenger = messenger;
    this.electionTimeout = electionTimeout;
    this.nanoClock = nanoClock;
    messenger.registerHandler(PING, (_, request) -> CompletableFuture.completedFuture(request));
  }

  void probeNodes(Collection<Integer> nodeIds) throws InterruptedException {
    Map<Integer, CompletableFuture<Outcome>> outcomes = new TreeMap<>();
    nodeIds.forEach(nodeId -> outcomes.put(nodeId, sendPing(nodeId)));
    Map<Integer, Link> links = new TreeMap<>();
    for (var each : outcomes.entrySet()) {
      Outcome outcome = NodeRpc.awaitResult(each.getValue());
      Link previous = linksByNodeId.get(each.getKey());
      int count = previous != null && previous.outcome == outcome ? previous.sampleCount + 1 : 1;
      links.put(each.getKey(), new Link(outcome, Math.min(count, MIN_SAMPLE_COUNT)));
    }
    linksByNodeId = links;
  }

  NodeReport.Links getLinks() {
    return new NodeReport.Links(listNodeIds(Outcome.LATE), listNodeIds(Outcome.FAILED));
  }

  private List<Integer> listNodeIds(Outcome outcome) {
    return linksByNodeId.entrySet().stream()
        .filter(each -> each.getValue().equals(new Link(outcome, MIN_SAMPLE_COUNT)))
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Outcome> sendPing(int nodeId) {
    long startNs = nanoClock.getAsLong();
    return messenger
        .sendRequest(nodeId, PING, new byte[1], PING_TIMEOUT)
        .handle((_, failure) -> {
          // An earlier release responds that it has no handler.
          if (failure != null
              && !Transport.describeFailure(failure).endsWith(Transport.NO_HANDLER_PREFIX + PING)) {
            return Outcome.FAILED;
          }
          return nanoClock.getAsLong() - startNs > electionTimeout.toNanos()
              ? Outcome.LATE
              : Outcome.TIMELY;
        });
  }
}
