package com.sowatch.lab.network;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.source.TrackerTransport;
import org.jspecify.annotations.Nullable;

/**
 * The exchanges of a viewer whose UDP is blocked. As in the SDK, they are lost until it gives up on
 * datagrams; the latest one then goes out, after the handshakes of TCP and TLS.
 */
final class HttpsFallback implements TrackerTransport {
  /** That of the SDK's FallbackTransport. */
  private static final int UDP_TIMEOUT_MS = 1_000;

  private record Datagram(Endpoint tracker, Exchange exchange) {}

  private final HostGroup group;
  private final TrackerTransport https;
  private @Nullable Datagram latestLost;
  private boolean isConnected;

  HttpsFallback(HostGroup group, TrackerTransport https) {
    this.group = group;
    this.https = https;
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    if (isConnected) {
      https.send(tracker, exchange);
      return;
    }
    if (latestLost == null) {
      long handshakeMs = 2 * group.world.scenario().trackers().roundTrip().toMillis();
      group.wheel.schedule(group.getNowMs() + UDP_TIMEOUT_MS + handshakeMs, _ -> onConnected());
    }
    latestLost = new Datagram(tracker, exchange);
  }

  private void onConnected() {
    isConnected = true;
    if (latestLost != null) {
      https.send(latestLost.tracker(), latestLost.exchange());
      latestLost = null;
    }
  }
}
