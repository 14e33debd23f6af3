package com.sowatch.lab.network;

import com.sowatch.lab.check.ClientRecorder;
import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.source.TrackerTransport;

/**
 * One start of a viewer's or a server's process. Its methods take run time, not its own clock's.
 */
abstract sealed class Host extends Alarm implements TrackerTransport
    permits ViewerHost, ServerHost {
  final HostGroup group;
  final long peerId;
  final long incarnation;
  final Uplink uplink;

  /** Until then, datagrams to and from trackers are dropped. */
  long trackerPartitionEndMs;

  /** Until then, the host's logic is not polled. See {@link HostGroup#suspendHost}. */
  long suspensionEndMs;

  private final HostIdentity identity;
  private final HostClock clock;

  Host(HostGroup group, long peerId, int slotCount) {
    this.group = group;
    this.peerId = peerId;
    identity = new HostIdentity(peerId, group.world.geography().getEndpoint(peerId));
    clock = HostClock.createRandom(group.world.scenario().network().clockDrift(), group.random);
    incarnation = group.random.nextLong();
    uplink = new Uplink(this, incarnation, slotCount);
  }

  abstract ClientRecorder getRecorder();

  /** Returns what the host does with a request, if it has a free slot. */
  abstract Outcome decideOutcome(TransferMessage.Request request, long nowMs);

  abstract double getUplinkBytesPerMs(long nowMs);

  /** Returns when the uplink's capacity next changes by itself. */
  long findUplinkChangeMs(long nowMs) {
    return NEVER;
  }

  abstract void applyReply(Reply reply, long nowMs);

  /** Lets the host's logic act, and returns its next poll on the host's own clock. */
  abstract long pollLogic(long nowMs);

  /** Returns the run time of the host's next action apart from its logic's. */
  long getNextActionMs() {
    return NEVER;
  }

  final long getLocalTime(long nowMs) {
    return clock.toLocalTime(nowMs);
  }

  final void poll(long nowMs) {
    long pollMs = nowMs < suspensionEndMs ? suspensionEndMs : clock.toRunTime(pollLogic(nowMs));
    long nextMs = Math.min(pollMs, getNextActionMs());
    setAlarm(group.wheel, Math.max(nextMs, nowMs + 1));
  }

  final void onRequest(TransferMessage.Request request, long nowMs) {
    Outcome outcome = decideOutcome(request, nowMs);
    if (outcome.isRunningAtSource()) {
      uplink.admitRequest(request, outcome, nowMs);
    } else {
      group.sendProgress(request, outcome, 0, 0, nowMs);
    }
  }

  final void onReply(Reply reply, long nowMs) {
    Reply passed = nowMs < trackerPartitionEndMs ? null : getRecorder().receiveReply(reply, nowMs);
    if (passed != null) {
      applyReply(passed, nowMs);
    }
  }

  /** Takes an exchange from the host's logic. */
  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    getRecorder().sendExchange(tracker, exchange, group.getNowMs());
  }

  /** Takes an exchange from the recorder. */
  final void transmitExchange(Endpoint tracker, Exchange exchange) {
    if (group.getNowMs() >= trackerPartitionEndMs) {
      group.sendExchange(identity, tracker, exchange);
    }
  }

  /** Ends the process. Without notice, its uploads stall, and their viewers must time out. */
  final void terminate(boolean withNotice, long nowMs) {
    uplink.interruptUploads(withNotice ? Outcome.RESET : Outcome.DEPARTED, nowMs);
    cancelAlarm();
    getRecorder().close(nowMs);
    group.removeHost(this);
  }
}
