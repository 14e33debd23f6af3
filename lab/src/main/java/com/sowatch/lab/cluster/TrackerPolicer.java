package com.sowatch.lab.cluster;

import com.sowatch.lab.network.PacketLimiter;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.protocol.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Applies a scenario's {@code packet_limit} to what one host sends. With several hosts, each gets
 * the same multiple of its own steady load. Thread-safe.
 */
final class TrackerPolicer {
  private final class Link {
    final PacketLimiter limiter = new PacketLimiter(scenario);
    long steadyCount;
  }

  private final Scenario scenario;
  private final Function<Endpoint, String> trackerNames;
  private final Map<String, Link> linksByTracker = new HashMap<>();
  private final Map<Endpoint, Link> linksByEndpoint = new HashMap<>();
  private long maxSteadyCount;

  /** The latest time of any thread, so that the token buckets never see time fall. */
  private long latestMs;

  TrackerPolicer(Scenario scenario, Function<Endpoint, String> trackerNames) {
    this.scenario = scenario;
    this.trackerNames = trackerNames;
  }

  /** Returns false if the datagram that is sent to {@code tracker} now is dropped. */
  boolean tryPassPacket(Endpoint tracker, long nowMs) {
    long periodMs = scenario.getSteadyLoadPeriodMs();
    if (scenario.trackers().packetLimit() == null || nowMs < scenario.getWarmUpMs() - periodMs) {
      return true;
    }
    synchronized (this) {
      latestMs = Math.max(latestMs, nowMs);
      Link link =
          linksByEndpoint.computeIfAbsent(
              tracker,
              _ -> linksByTracker.computeIfAbsent(trackerNames.apply(tracker), _ -> new Link()));
      if (latestMs < scenario.getWarmUpMs()) {
        maxSteadyCount = Math.max(maxSteadyCount, ++link.steadyCount);
        return true;
      }
      return link.limiter.tryPassPacket(1e3 * maxSteadyCount / periodMs, latestMs);
    }
  }
}
