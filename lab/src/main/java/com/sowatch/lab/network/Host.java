package com.sowatch.lab.network;

import com.sowatch.lab.check.ClientRecorder;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.lab.network.SourceConditions.Condition;
import com.sowatch.lab.network.SourceConditions.Fault;
import com.sowatch.lab.workload.Routers;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Timing;
import com.sowatch.source.TrackerTransport;
import org.jspecify.annotations.Nullable;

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

  /** Until then, the process is paused: every event for it waits. */
  long pauseEndMs;

  /** Whether its exchanges count in {@link Metric#RESIDENT_EXCHANGES}. */
  boolean isResident = true;

  final RouterKind routerKind;

  /** As the tracker of the latest datagram has seen it. */
  private HostIdentity identity;

  private @Nullable Router router;
  private final @Nullable HttpsFallback httpsFallback;
  private int addressIndex;

  /** The latest fault that an event has caused, for protocol viewers. */
  private @Nullable Condition eventFault;

  private final HostClock clock;

  Host(HostGroup group, long peerId, int port, int slotCount) {
    this.group = group;
    this.peerId = peerId;
    Routers routers = group.world.geography().getRouters();
    // No router filters a gateway's connection. BrowserLogic accounts for a browser's real one.
    routerKind = routers.isBrowser(peerId) ? RouterKind.OPEN : routers.getKind(peerId);
    identity = connectAddress(group.world.geography().getEndpoint(peerId).withPort(port));
    httpsFallback =
        routerKind == RouterKind.UDP_BLOCKED ? new HttpsFallback(group, this::sendToTracker) : null;
    clock = HostClock.createRandom(group.world.scenario().network().clockDrift(), group.random);
    incarnation = group.random.nextLong();
    uplink = new Uplink(this, incarnation, slotCount);
  }

  abstract ClientRecorder getRecorder();

  /** Returns what the host does with a request, if it has a free slot. */
  abstract Outcome decideOutcome(TransferMessage.Request request, long nowMs);

  abstract double getUplinkMbit(long nowMs);

  /** Returns the host's rate, and the current or next fault that its profile and session give. */
  abstract Condition computeCondition(long nowMs);

  /** Call when {@link #computeCondition} may have changed, and after the host's end. */
  final void publishCondition(long nowMs) {
    if (group.world.scenario().protocolViewerShare() == 0) {
      return;
    }
    Host current = group.hosts.findHost(peerId);
    Condition condition = computeCondition(nowMs);
    if ((current != this && current != null) || condition.bytesPerMs() == 0) {
      return;
    }
    if (current == null) {
      condition =
          new Condition(
              condition.bytesPerMs(),
              Fault.UNREACHABLE,
              Math.min(nowMs, condition.fault() == Fault.UNREACHABLE ? condition.startMs() : nowMs),
              NEVER);
    } else if (eventFault != null
        && nowMs < eventFault.endMs()
        && (condition.fault() == Fault.NONE || nowMs < condition.startMs())) {
      condition =
          new Condition(
              condition.bytesPerMs(), eventFault.fault(), eventFault.startMs(), eventFault.endMs());
    }
    if (group.publishCondition(peerId, condition)
        && condition.fault() != Fault.NONE
        && condition.endMs() < group.world.scenario().getEndMs()) {
      group.wheel.schedule(condition.endMs(), this::publishCondition);
    }
  }

  /** Lets protocol viewers' transfers fail from now until {@code endMs}. */
  final void publishFault(Fault fault, long endMs) {
    eventFault = new Condition(0, fault, group.getNowMs(), endMs);
    publishCondition(group.getNowMs());
  }

  final double getUplinkBytesPerMs(long nowMs) {
    return nowMs < pauseEndMs ? 0 : FairShare.toBytesPerMs(getUplinkMbit(nowMs));
  }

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

  final double getClockRate() {
    return clock.rate();
  }

  final long getRunTime(long localMs) {
    return clock.toRunTime(localMs);
  }

  final void poll(long nowMs) {
    long pollMs = nowMs < suspensionEndMs ? suspensionEndMs : clock.toRunTime(pollLogic(nowMs));
    long nextMs = Math.min(pollMs, getNextActionMs());
    setAlarm(group.wheel, Math.max(nextMs, nowMs + 1));
  }

  final void onRequest(TransferMessage.Request request, long nowMs) {
    // A baseline's lists do not follow changes of address.
    boolean isStale =
        request.endpointHash() != getEndpointHash() && group.logicFactory.usesShards();
    Outcome outcome = isStale ? Outcome.UNREACHABLE : decideOutcome(request, nowMs);
    if (outcome.isRunningAtSource()) {
      uplink.admitRequest(request, outcome, nowMs);
    } else {
      group.rejectRequest(request, outcome, nowMs);
    }
  }

  void onLimit(TransferMessage.Limit limit, long nowMs) {
    uplink.applyLimit(limit, nowMs);
  }

  final void onReply(Reply reply, long nowMs) {
    if (nowMs < trackerPartitionEndMs) {
      return;
    }
    if (pauseEndMs - nowMs > HostGroup.OVERDUE_DELAY_MS) {
      group.deliverOverdueReply(peerId, reply, nowMs, pauseEndMs);
    } else if (nowMs < pauseEndMs) {
      group.deliverReply(peerId, reply, pauseEndMs);
    } else {
      Reply passed = getRecorder().receiveReply(reply, nowMs);
      if (passed != null) {
        applyReply(passed, nowMs);
      }
    }
  }

  /** Stalls the uploads, and defers timers and messages, until {@code endMs}. */
  void pause(long endMs, long nowMs) {
    pauseEndMs = Math.max(pauseEndMs, endMs);
    setAlarm(group.wheel, pauseEndMs);
    publishFault(Fault.UNREACHABLE, pauseEndMs);
    uplink.onAlarm(nowMs);
    group.wheel.schedule(pauseEndMs, uplink::onAlarm);
  }

  final int getAddressIndex() {
    return addressIndex;
  }

  final Endpoint getAddress() {
    return identity.address();
  }

  final int getEndpointHash() {
    return getAddress().hashCode();
  }

  final int getPort() {
    return getAddress().port();
  }

  /** Takes a datagram through the host's router. Returns its public origin, or null if blocked. */
  final @Nullable Endpoint translateOutbound(Endpoint destination) {
    return router == null
        ? identity.getOrigin()
        : getAddress()
            .withPort(router.translateOutbound(destination, group.random, group.getNowMs()));
  }

  /** Returns whether a datagram from {@code origin} to {@code target} reaches the host. */
  final boolean admitInbound(Endpoint origin, Endpoint target, long nowMs) {
    return router == null
        ? admitConnection(target)
        : router.admitInbound(origin, target.port(), nowMs);
  }

  /** Returns whether a TCP connection to {@code target} reaches the host. */
  final boolean admitConnection(Endpoint target) {
    return routerKind == RouterKind.OPEN
        && (target.hasSameAddress(getAddress()) || !group.logicFactory.usesShards())
        && (target.port() == getPort() || target.port() == identity.originPort());
  }

  /** Returns the public endpoint at which {@code remote} has last seen the host. */
  final Endpoint findMapping(Endpoint remote, long nowMs) {
    int port = router == null ? identity.originPort() : router.findPort(remote, nowMs);
    return getAddress().withPort(Math.max(0, port));
  }

  /** Uploads from the former address stall, and requests to it get no answer. */
  void changeAddress(int newAddressIndex, long nowMs) {
    addressIndex = newAddressIndex;
    Endpoint address = group.world.geography().getEndpoint(peerId, addressIndex);
    identity = connectAddress(address.withPort(getPort()));
    uplink.interruptUploads(Outcome.DEPARTED, nowMs);
    publishFault(Fault.STALE_LEASES, nowMs + Timing.LEASE_MS);
  }

  /** Takes an exchange from the host's logic. */
  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    if (isResident) {
      group.recorder.getMeasurements().add(Metric.RESIDENT_EXCHANGES, group.getNowMs(), 1);
    }
    getRecorder().sendExchange(tracker, exchange, group.getNowMs());
  }

  /** Takes an exchange from the recorder. */
  final void transmitExchange(Endpoint tracker, Exchange exchange) {
    if (httpsFallback == null) {
      sendToTracker(tracker, exchange);
    } else {
      httpsFallback.send(tracker, exchange);
    }
  }

  final void transmitProbe(Endpoint tracker, Probe probe) {
    long nowMs = group.getNowMs();
    if (isResident) {
      group.recorder.getMeasurements().add(Metric.RESIDENT_EXCHANGES, nowMs, 1);
    }
    if (httpsFallback == null && nowMs >= trackerPartitionEndMs) {
      group.recorder.getMeasurements().add(Metric.PROBES, nowMs, 1);
      group.runtime.sendProbe(translateIdentity(tracker), tracker, probe, nowMs);
    }
  }

  final void transmitSignal(Endpoint tracker, Signal signal) {
    long nowMs = group.getNowMs();
    if (isResident) {
      group.recorder.getMeasurements().add(Metric.RESIDENT_EXCHANGES, nowMs, 1);
    }
    if (nowMs >= trackerPartitionEndMs) {
      group.recorder.getMeasurements().add(Metric.PROBES, nowMs, 1);
      group.runtime.sendSignal(identity, tracker, signal, nowMs);
    }
  }

  private void sendToTracker(Endpoint tracker, Exchange exchange) {
    // The fallback's handshake may end after the process.
    if (group.getNowMs() >= trackerPartitionEndMs
        && (httpsFallback == null || group.hosts.findHost(peerId) == this)) {
      group.sendExchange(translateIdentity(tracker), tracker, exchange);
    }
  }

  private HostIdentity translateIdentity(Endpoint tracker) {
    if (router != null) {
      int port = router.translateOutbound(tracker, group.random, group.getNowMs());
      if (port != identity.originPort()) {
        identity = new HostIdentity(peerId, getAddress(), port);
      }
    }
    return identity;
  }

  /** Gives the host a router without mappings, if its kind has one. */
  private HostIdentity connectAddress(Endpoint address) {
    if (routerKind == RouterKind.UDP_BLOCKED) {
      return new HostIdentity(peerId, address, HostIdentity.OVER_HTTPS);
    }
    boolean isOpen = routerKind == RouterKind.OPEN;
    int port =
        group.runtime.chooseExternalPort(isOpen ? address.port() : Router.drawPort(group.random));
    router = isOpen ? null : new Router(routerKind, port);
    return new HostIdentity(peerId, address, port);
  }

  /** Ends the process. Without notice, its uploads stall, and their viewers must time out. */
  final void terminate(boolean withNotice, long nowMs) {
    uplink.interruptUploads(withNotice ? Outcome.RESET : Outcome.DEPARTED, nowMs);
    cancelAlarm();
    getRecorder().close(nowMs);
    group.removeHost(this);
  }
}
