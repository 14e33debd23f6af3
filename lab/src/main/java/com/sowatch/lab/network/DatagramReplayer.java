package com.sowatch.lab.network;

import com.sowatch.lab.scenario.ReplayDatagrams;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies {@link ReplayDatagrams} to one host group. The copies' replies go to the real host. */
final class DatagramReplayer {
  /** No host changes its address this often. */
  private static final int ADDRESS_INDEX = Integer.MAX_VALUE;

  private final HostGroup group;
  private final RandomGenerator random;
  private @Nullable ReplayDatagrams event;
  private long endMs;

  DatagramReplayer(HostGroup group) {
    this.group = group;
    random = group.world.seeds().createRandom("replays", group.index);
    Scenario scenario = group.world.scenario();
    for (TimelineEvent candidate : scenario.timeline()) {
      if (candidate instanceof ReplayDatagrams replay) {
        group.wheel.schedule(
            scenario.getStartMs(replay),
            nowMs -> {
              event = replay;
              endMs = nowMs + replay.duration().toMillis();
            });
      }
    }
  }

  void captureExchange(long peerId, Endpoint tracker, Exchange exchange, long nowMs) {
    if (event != null && nowMs < endMs && random.nextDouble() < event.share()) {
      Endpoint address = group.world.geography().getEndpoint(peerId, ADDRESS_INDEX);
      var sender = new HostIdentity(peerId, address, address.port());
      // Log-uniform, so that some copies precede a retransmission and others outlast the session.
      long delayMs =
          (long) StrictMath.pow((double) event.maxDelay().toMillis(), random.nextDouble());
      group.wheel.schedule(
          nowMs + delayMs, timeMs -> group.runtime.sendExchange(sender, tracker, exchange, timeMs));
    }
  }
}
