package com.sowatch.lab.network;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.SignalExchange;
import com.sowatch.lab.workload.Routers;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TrackerMessage;
import java.util.function.LongConsumer;

/**
 * Runs the agent as a page does. Signals pass through the production {@link SignalExchange} and
 * shard. Gathering and the handshakes of WebRTC are delays; see journal/web-gateway.md.
 */
final class BrowserLogic extends AgentLogic implements SignalExchange.Environment {
  /** Creating a connection, and a round trip to a STUN server. */
  private static final int GATHERING_MS = 50;

  /** Of ICE, DTLS and SCTP, before the last one, which {@link PeerNetwork} carries. */
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 5;

  private static final KeyFingerprint FINGERPRINT = new KeyFingerprint(1, 1, 1, 1);

  private final ViewerHost host;
  private final Routers routers;
  private final SignalExchange signals;
  private int connectionCount;

  BrowserLogic(ViewerHost host, Context context, long nowMs) {
    super(context, false, nowMs);
    this.host = host;
    routers = host.group.world.geography().getRouters();
    signals = new SignalExchange(this, host.peerId);
    agent.setBrowserReachability(routers.getBrowserClass(host.peerId));
  }

  void openPath(Path path) {
    scheduleAction(
        GATHERING_MS,
        localMs -> {
          if (host.group.peerNetwork.isOpening(path)) {
            signals.sendOffer(path, createDescription(), localMs);
          }
        });
  }

  void closePath(Path path) {
    signals.cancelOffer(path);
  }

  @Override
  public void onTrackerMessage(TrackerMessage message, long nowMs) {
    if (message instanceof Signal signal) {
      signals.onSignal(signal, host.profile.slotCount(), nowMs);
    } else {
      super.onTrackerMessage(message, nowMs);
    }
  }

  @Override
  public long poll(long nowMs) {
    return Math.min(super.poll(nowMs), signals.poll(nowMs));
  }

  @Override
  public void sendSignal(Signal signal) {
    Endpoint leader = agent.findLeader(signal.getShardId());
    if (leader != null) {
      host.transmitSignal(leader, signal);
    }
  }

  @Override
  public void acceptOffer(Signal offer) {
    scheduleAction(GATHERING_MS, _ -> signals.sendAnswer(offer, createDescription()));
  }

  @Override
  public void applyAnswer(Path path, Signal answer) {
    long sourceId = path.getSourceId();
    // The source's first check comes before the viewer's, and a browser cannot limit its hops.
    if (routers.getKind(host.peerId) != RouterKind.ACCEPTING_INPUT) {
      scheduleAction(
          HANDSHAKE_ROUND_TRIP_COUNT * host.group.getRoundTripMs(host.peerId, sourceId),
          _ -> host.group.peerNetwork.finishHandshake(path));
    }
  }

  private Signal createDescription() {
    String password = "%022d".formatted(++connectionCount);
    return new Signal(0, 0, host.getAddress(), null, FINGERPRINT, "user", password);
  }

  /** {@code action} gets the host's own clock. */
  private void scheduleAction(int delayMs, LongConsumer action) {
    host.group.wheel.schedule(
        Math.max(host.group.getNowMs() + delayMs, host.pauseEndMs),
        nowMs -> {
          if (host.listIndex >= 0) {
            action.accept(host.getLocalTime(nowMs));
            host.poll(nowMs);
          }
        });
  }
}
