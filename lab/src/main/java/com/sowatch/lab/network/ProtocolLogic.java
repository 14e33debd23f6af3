package com.sowatch.lab.network;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.ProtocolAgent;
import com.sowatch.client.logic.Source;
import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.lab.network.SourceConditions.Condition;
import com.sowatch.lab.network.SourceConditions.Fault;
import com.sowatch.lab.workload.Routers;
import com.sowatch.lab.workload.ViewerProfile.Behaviour;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ProtocolAgent}. It computes the viewer's transfers and handshakes from {@link
 * SourceConditions}, so it sends no message to any source.
 */
final class ProtocolLogic implements ViewerLogic, ProtocolAgent.TransferModel {
  /** From a list to the source's first punch, apart from the path between them. */
  private static final int PUNCH_DELAY_MS = 100;

  /** The round trips before the first byte of a direct transfer, to a server in the same ISP. */
  private static final int DIRECT_SETUP_MS = 75;

  private final ViewerHost host;
  private final HostGroup group;
  private final ProtocolAgent agent;

  ProtocolLogic(ViewerHost host, Context context, long nowMs) {
    this.host = host;
    group = context.group();
    agent =
        new ProtocolAgent(
            context.settings(),
            context.start(),
            group.runtime.getDirectory(),
            context.inventory(),
            context.environment(),
            this,
            group.random,
            nowMs);
  }

  @Override
  public void applyDescriptor(List<ServerAddress> servers) {
    agent.updateDirectory(group.runtime.getDirectory());
  }

  @Override
  public void delayJoin(int delayMs, long nowMs) {
    agent.delayJoin(delayMs, nowMs);
  }

  @Override
  public void play(Title title, int piece, long nowMs) {
    agent.play(title, piece, nowMs);
  }

  @Override
  public void leave(long nowMs) {
    agent.leave(nowMs);
  }

  @Override
  public Prefetcher.Node getObjectGraph() {
    return HostPrefetcher.PROTOCOL_GRAPH;
  }

  @Override
  public void setSlotCount(int slotCount, long nowMs) {
    agent.setSlotCount(slotCount, nowMs);
  }

  @Override
  public void setSlotRate(long bitsPerSecond) {
    agent.setSlotRate(bitsPerSecond);
  }

  @Override
  public void onTrackerMessage(TrackerMessage message, long nowMs) {
    // Only a full viewer waits for the source's real punches.
    if (!(message instanceof RendezvousNotice notice
        && group.world.isProtocolViewer(notice.viewerId()))) {
      agent.onTrackerMessage(message, nowMs);
    }
  }

  @Override
  public void onPunch(long leaseId, Endpoint origin, long nowMs) {
    agent.onPunch(leaseId, origin, nowMs);
  }

  @Override
  public void onPathOpened(Path path, long nowMs) {
    agent.onPathOpened(path, nowMs);
  }

  @Override
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    throw new IllegalStateException("protocol viewer " + host.peerId + " has started a transfer");
  }

  @Override
  public void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    throw new IllegalStateException("protocol viewer " + host.peerId + " has started a transfer");
  }

  @Override
  public long poll(long nowMs) {
    return agent.poll(nowMs);
  }

  /** Schedules the punch of the source at {@code target}, if it would arrive. */
  void awaitPunch(Endpoint target, long leaseId) {
    long sourceId = group.world.geography().findViewerId(target);
    if (sourceId >= 0 && canConnect(sourceId, null)) {
      long timeMs = group.getNowMs() + PUNCH_DELAY_MS + getRoundTripMs(sourceId) / 2;
      group.deliverToLogic(
          host.peerId, timeMs, logic -> logic.onPunch(leaseId, target, host.getLocalTime(timeMs)));
    }
  }

  /** Schedules the end of the handshake, if it would succeed. */
  void openPath(Path path) {
    if (canConnect(path.getSourceId(), path.getRelay())) {
      long timeMs = group.getNowMs() + getRoundTripMs(path.getSourceId());
      group.deliverToLogic(
          host.peerId, timeMs, logic -> logic.onPathOpened(path, host.getLocalTime(timeMs)));
    }
  }

  @Override
  public int computeTransferMs(@Nullable Source source, int byteCount) {
    double bytesPerMs = FairShare.toBytesPerMs(host.profile.downlinkMbit());
    if (source == null) {
      return DIRECT_SETUP_MS + (int) (byteCount / bytesPerMs);
    }
    int sourceBytesPerMs = group.sourceConditions.getCondition(source.getSourceId()).bytesPerMs();
    return 2 * getRoundTripMs(source.getSourceId())
        + 1
        + (int)
            (byteCount
                / (sourceBytesPerMs == 0 ? bytesPerMs : Math.min(bytesPerMs, sourceBytesPerMs)));
  }

  @Override
  public @Nullable FailureKind findFailure(Source source, long startMs, long endMs) {
    long runStartMs = host.getRunTime(startMs);
    long runEndMs = runStartMs + endMs - startMs;
    Relay relay = source.getRelay();
    if (!host.canReachSource(source.isServer(), runStartMs)
        || (relay != null && isUnreachable(relay.relayId(), runEndMs))) {
      return FailureKind.UNREACHABLE;
    }
    Condition condition = group.sourceConditions.getCondition(source.getSourceId());
    boolean isAffected = condition.startMs() < runEndMs && runStartMs < condition.endMs();
    return switch (isAffected ? condition.fault() : Fault.NONE) {
      case NONE -> accusesFalsely(source) ? FailureKind.CORRUPT : null;
      case UNREACHABLE -> FailureKind.UNREACHABLE;
      case SLOW -> FailureKind.SLOW;
      case NOT_HELD -> FailureKind.REFUSED;
      case CORRUPT ->
          group.random.nextDouble() < host.profile.faults().corruptPieceShare()
              ? FailureKind.CORRUPT
              : null;
      case STALE_LEASES ->
          host.getRunTime(source.getExpiryMs() - Timing.LEASE_MS) < condition.startMs()
              ? FailureKind.UNREACHABLE
              : null;
    };
  }

  @Override
  public long findFaultStartMs(Source source) {
    long nowMs = group.getNowMs();
    Relay relay = source.getRelay();
    long startMs =
        accusesFalsely(source) || !host.canReachSource(source.isServer(), nowMs)
            ? nowMs
            : Math.min(
                findFaultStartMs(source.getSourceId(), nowMs),
                relay == null ? Alarm.NEVER : findFaultStartMs(relay.relayId(), nowMs));
    return startMs == Alarm.NEVER ? Long.MAX_VALUE : host.getLocalTime(startMs);
  }

  @Override
  public void onPiecesComputed(int titleId, int start, int end) {
    host.getRecorder().addCachedPieces(titleId, start, end);
    group.recorder.getMeasurements().add(Metric.COMPUTED_PIECES, group.getNowMs(), end - start);
  }

  private long findFaultStartMs(long sourceId, long nowMs) {
    Condition condition = group.sourceConditions.getCondition(sourceId);
    return condition.fault() != Fault.NONE && nowMs < condition.endMs()
        ? condition.startMs()
        : Alarm.NEVER;
  }

  private boolean accusesFalsely(Source source) {
    return host.profile.behaviour() == Behaviour.FALSE_ACCUSATIONS && !source.isServer();
  }

  private boolean canConnect(long sourceId, @Nullable Relay relay) {
    Routers routers = group.world.geography().getRouters();
    long nowMs = group.getNowMs();
    if (host.isPartitionedFromPeers(nowMs) || isUnreachable(sourceId, nowMs)) {
      return false;
    }
    return relay == null
        ? routers.canConnect(sourceId, host.peerId)
        : !isUnreachable(relay.relayId(), nowMs)
            && routers.canConnect(relay.relayId(), host.peerId)
            && routers.canConnect(relay.relayId(), sourceId);
  }

  private boolean isUnreachable(long sourceId, long timeMs) {
    Condition condition = group.sourceConditions.getCondition(sourceId);
    return condition.fault() == Fault.UNREACHABLE
        && condition.startMs() <= timeMs
        && timeMs < condition.endMs();
  }

  private int getRoundTripMs(long sourceId) {
    return group.getRoundTripMs(sourceId, host.peerId);
  }
}
