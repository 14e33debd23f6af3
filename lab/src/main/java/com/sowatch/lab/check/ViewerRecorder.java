package com.sowatch.lab.check;

import com.sowatch.client.logic.Source;
import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.scenario.ChangePeers;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Title;
import com.sowatch.source.TrackerTransport;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records a viewer: its playback, its transfers, its cache and its lists. Of a protocol viewer, it
 * records only the last two, which datagrams show.
 */
public final class ViewerRecorder extends ClientRecorder {
  /** A transfer below this share of both the bitrate and the downlink counts as partly idle. */
  private static final double MIN_DELIVERY_RATE_SHARE = 0.05;

  final boolean isGated;

  private final ListRecorder lists = new ListRecorder(this);

  private final VerifiedPieces cache = new VerifiedPieces();

  private @Nullable PlaybackScorer playback;
  private boolean isPlaying;
  private long connectedSinceMs;
  private double clockRate = 1;
  private double minDownlinkBytesPerMs = Double.POSITIVE_INFINITY;

  /** The latest transfer of a copy, if it delivered the published piece. */
  private @Nullable Transfer soundCopy;

  private Reachability trueReachability = Reachability.OPEN;

  ViewerRecorder(
      PartitionRecorder partition,
      long id,
      ClientKind kind,
      boolean isGated,
      TrackerTransport network) {
    super(partition, id, kind, network);
    this.isGated = isGated;
  }

  /** Sets how fast the viewer's clock, by which it plays, runs. Call before it plays. */
  public void setClockRate(double newClockRate) {
    clockRate = newClockRate;
  }

  /** Call with each rate of the viewer's downlink, so that a slow one is no starvation. */
  public void recordDownlinkRate(double downlinkMbit) {
    minDownlinkBytesPerMs = Math.min(minDownlinkBytesPerMs, downlinkMbit * 125);
  }

  /** Returns the longest time for which a transfer of {@code byteCount} counts as delivering. */
  long getMaxDeliveryMs(Title title, long byteCount) {
    double bytesPerMs =
        Math.min(minDownlinkBytesPerMs, (double) title.getPieceLength(0) / title.pieceDurationMs());
    return (long) Math.ceil(byteCount / (bytesPerMs * MIN_DELIVERY_RATE_SHARE));
  }

  /** Sets the router that the viewer is really behind. Call before its first exchange. */
  public void setRouterKind(RouterKind kind) {
    trueReachability = KnownReachability.getExpectedClass(kind);
  }

  /** Replaces the class of {@link #setRouterKind} for a browser. */
  public void setBrowserClass(Reachability browserClass) {
    trueReachability = browserClass;
  }

  /** Adds verified pieces from {@code start} to {@code end}, exclusive, such as a warm cache. */
  public void addCachedPieces(int titleId, int start, int end) {
    cache.addRange(titleId, start, end);
  }

  /** The viewer joins a title or seeks: the turn of {@code piece} is now. */
  public void onPlay(Title title, int piece, long nowMs) {
    setPlaying(true, nowMs);
    if (playback != null) {
      playback.finish(nowMs, false);
    }
    if (kind == ClientKind.FULL_VIEWER) {
      playback = new PlaybackScorer(this, title, piece, clockRate, nowMs);
    }
  }

  public void onStop(long nowMs) {
    if (playback != null) {
      playback.finish(nowMs, nowMs >= partition.settings.scoreEndMs());
      playback = null;
    }
    if (isPlaying) {
      setPlaying(false, nowMs);
      lists.abandonRequest();
    }
  }

  public void onTransferStarted(Transfer transfer, long nowMs) {
    Source source = transfer.getSource();
    if (transfer.getTicket() != null) {
      lists.checkTicket(transfer.getTicket(), source.getSourceId(), true, nowMs);
    }
    Relay relay = source.getRelay();
    if (relay != null) {
      lists.checkTicket(relay.ticket(), relay.relayId(), true, nowMs);
    }
    Long corruptPeerId =
        playback == null || transfer.isCopy()
            ? null
            : playback.onAttempt(transfer.getPiece(), nowMs).corruptPeerId;
    if (corruptPeerId != null && corruptPeerId == source.getSourceId()) {
      recordHashViolation(transfer, "refetches from the peer that corrupted it", nowMs);
    }
  }

  /**
   * A transfer finished, failed or was cancelled. Call before the logic hears of it.
   *
   * @param isCorrupt whether the received bytes really differ from the published ones
   * @param failure null if it finished or was cancelled
   */
  public void onTransferEnded(
      Transfer transfer,
      int receivedBytes,
      boolean isCorrupt,
      boolean isCrossIsp,
      @Nullable FailureKind failure,
      long nowMs) {
    Metric bytesMetric =
        transfer.getSource().isServer()
            ? (isCrossIsp ? Metric.CROSS_ISP_SERVER_BYTES : Metric.LOCAL_SERVER_BYTES)
            : (isCrossIsp ? Metric.CROSS_ISP_PEER_BYTES : Metric.LOCAL_PEER_BYTES);
    measurements.add(bytesMetric, nowMs, receivedBytes);

    measurements.add(Metric.TRANSFERS, nowMs, 1);
    boolean isComplete = receivedBytes == transfer.getLength();
    if (!isComplete) {
      measurements.add(
          failure == FailureKind.REFUSED ? Metric.REFUSED_TRANSFERS : Metric.INCOMPLETE_TRANSFERS,
          nowMs,
          1);
    } else if (transfer.getTicket() != null) {
      lists.checkTicket(transfer.getTicket(), transfer.getSource().getSourceId(), false, nowMs);
    }
    if (transfer.isCopy()) {
      soundCopy = isComplete && !isCorrupt ? transfer : null;
    }
    PlaybackScorer.Fetch fetch =
        playback == null || transfer.isCopy() ? null : playback.findFetch(transfer);
    if (fetch == null) {
      measurements.add(Metric.EXTRA_BYTES, nowMs, receivedBytes);
      return;
    }
    fetch.unplayedBytes += receivedBytes;
    fetch.runningCount = Math.max(0, fetch.runningCount - 1);
    if (isComplete) {
      fetch.completedTransfers = appendTransfer(fetch.completedTransfers, transfer);
    }
    if (receivedBytes > 0) {
      fetch.recordDelivery(getMaxDeliveryMs(transfer.getTitle(), receivedBytes), nowMs);
      fetch.isDirect |= transfer.isDirect();
      if (isCorrupt) {
        measurements.add(Metric.CORRUPT_TRANSFERS, nowMs, 1);
        fetch.corruptTransfers = appendTransfer(fetch.corruptTransfers, transfer);
        if (isComplete && transfer.getOffset() == 0 && !transfer.getSource().isServer()) {
          fetch.corruptPeerId = transfer.getSource().getSourceId();
        }
      }
    }
  }

  /** Call when a transfer ends. Each hop has its map cost, and counts if it crosses ISPs. */
  public void recordHops(World world, Source source, int receivedBytes, long nowMs) {
    int from = PeerIds.getLocation(source.getSourceId());
    int to = PeerIds.getLocation(id);
    Relay relay = source.getRelay();
    if (!source.isServer()
        && !ChangePeers.allowsPeers(
            world.scenario(),
            nowMs,
            id,
            source.getSourceId(),
            relay == null ? id : relay.relayId())) {
      measurements.add(Metric.FORBIDDEN_PEER_BYTES, nowMs, receivedBytes);
    }
    if (relay != null) {
      int via = PeerIds.getLocation(relay.relayId());
      Geography geography = world.geography();
      int relayIsp = geography.getIsp(via);
      if (relayIsp != geography.getIsp(from) && relayIsp != geography.getIsp(to)) {
        // onTransferEnded counts one crossing if the two ends are in different ISPs.
        int count = geography.getIsp(from) == geography.getIsp(to) ? 2 : 1;
        measurements.add(Metric.RELAY_DETOUR_BYTES, nowMs, (long) count * receivedBytes);
      }
      measurements.add(Metric.RELAYED_BYTES, nowMs, receivedBytes);
      recordMapCost(receivedBytes, world.getMap(nowMs).getCost(from, via), nowMs);
      from = via;
    }
    recordMapCost(receivedBytes, world.getMap(nowMs).getCost(from, to), nowMs);
  }

  void recordMapCost(int receivedBytes, double mapCost, long nowMs) {
    measurements.add(Metric.MAP_COST_KILOBYTES, nowMs, Math.round(mapCost * receivedBytes / 1_000));
  }

  /** The viewer accepted the piece that {@code transfer} completed. */
  public void onPieceAccepted(Transfer transfer, long nowMs) {

    PlaybackScorer.Fetch fetch = playback == null ? null : playback.findFetch(transfer);
    if (fetch == null || !fetch.completedTransfers.contains(transfer)) {
      recordHashViolation(transfer, "accepts it before its last byte", nowMs);
      return;
    }
    for (Transfer segment = transfer; segment != null; segment = segment.getPrevious()) {
      if (fetch.corruptTransfers.contains(segment)) {
        recordHashViolation(segment, "accepts corrupt bytes", nowMs);
        return;
      }
    }
    fetch.completedTransfers = List.of();
    fetch.acceptedMs = nowMs;
    measurements.recordFetchTime(fetch.firstAttemptMs, nowMs);
    addCachedPieces(transfer.getTitle().id(), transfer.getPiece(), transfer.getPiece() + 1);
  }

  public void onPieceCopied(Transfer transfer, long nowMs) {
    if (transfer != soundCopy) {
      recordHashViolation(transfer, "accepts an incomplete or corrupt copy", nowMs);
      return;
    }
    addCachedPieces(transfer.getTitle().id(), transfer.getPiece(), transfer.getPiece() + 1);
  }

  public void onPieceEvicted(int titleId, int piece, long nowMs) {
    if (playback != null) {
      // The piece that ends a stall can evict the next one, whose turn is that same instant.
      playback.playPieces(nowMs - 1);
    }
    cache.removePiece(titleId, piece);
  }

  /** A baseline policy, which sends no {@link Exchange}, received a list. */
  public void onBaselineList(long firstSentMs, long nowMs) {
    measurements.add(Metric.LISTS, nowMs, 1);
    measurements.add(Metric.LIST_REQUESTS, nowMs, 1);
    measurements.recordListLatency(firstSentMs, nowMs);
  }

  @Override
  public void setIsolated(boolean isIsolated, long nowMs) {
    if (isIsolated || connectedSinceMs == Long.MAX_VALUE) {
      connectedSinceMs = isIsolated ? Long.MAX_VALUE : nowMs;
    }
  }

  long getConnectedSinceMs() {
    return connectedSinceMs;
  }

  @Override
  boolean holdsPiece(int titleId, int piece) {
    return cache.findNextAbsent(titleId, piece) > piece;
  }

  @Override
  void onClosed(long nowMs) {
    onStop(nowMs);
    lists.onClosed(nowMs);
  }

  @Override
  void onExchangeBegun(Exchange exchange, long nowMs) {
    lists.onExchangeBegun(exchange, nowMs);
    if (exchange.offer() == null) {
      return;
    }
    List<Holding> holdings = exchange.offer().update().holdings();
    for (int i = 0; i < holdings.size(); i++) {
      Holding holding = holdings.get(i);
      RangeSet reported = holding.items();
      for (int range = 0; range < reported.getRangeCount(); range++) {
        if (cache.findNextAbsent(holding.scope(), reported.getStart(range))
            < reported.getEnd(range)) {
          recordViolation(
              Promise.HASH,
              nowMs,
              "reports %s, but has verified only %s"
                  .formatted(holding, cache.toRangeSet(holding.scope())));
          break;
        }
      }
    }
  }

  @Override
  void onExchangeSent(ShardLink link, Exchange exchange, long nowMs) {
    Reachability stated = getReachability(exchange);
    if (stated != link.reachability) {
      link.reachability = stated;
      link.isReachabilityAcknowledged = false;
      partition.recordObservation(
          new Observation.ReachabilityReported(nowMs, id, link.shardId, stated, false));
    }
    if (stated == Reachability.UNKNOWN) {
      measurements.add(Metric.UNCLASSIFIED_EXCHANGES, nowMs, 1);
    } else if (stated != trueReachability) {
      measurements.add(Metric.MISCLASSIFIED_EXCHANGES, nowMs, 1);
    }
  }

  @Override
  void onAnswered(ShardLink link, Exchange exchange, Reply reply, long nowMs) {
    // A retransmission may have stated another class, and either copy may have been answered.
    Reachability known =
        getReachability(exchange) == link.reachability ? link.reachability : Reachability.UNKNOWN;
    if (!link.isReachabilityAcknowledged
        && known != Reachability.UNKNOWN
        && exchange.offer() != null
        && reply.acknowledgement() != null
        && reply.acknowledgement().isEchoFresh()) {
      link.isReachabilityAcknowledged = true;
      partition.recordObservation(
          new Observation.ReachabilityReported(nowMs, id, link.shardId, known, true));
    }
    lists.onAnswered(exchange, known, link, reply, nowMs);
  }

  @Override
  void onStaleReply(Reply reply, long nowMs) {
    if (reply.list() != null) {
      lists.onStaleList(reply.shardId(), reply.list(), partition.getReadDelayMs(reply), nowMs);
    }
  }

  /** Returns what a tracker learns from the exchange. It sees by itself that UDP is blocked. */
  private Reachability getReachability(Exchange exchange) {
    if (trueReachability == Reachability.UDP_BLOCKED) {
      return trueReachability;
    }
    return exchange.connectivity() == null
        ? Reachability.UNKNOWN
        : exchange.connectivity().reachability();
  }

  private static List<Transfer> appendTransfer(List<Transfer> transfers, Transfer transfer) {
    return transfers.isEmpty()
        ? List.of(transfer)
        : Stream.concat(transfers.stream(), Stream.of(transfer)).toList();
  }

  private void setPlaying(boolean newIsPlaying, long nowMs) {
    int delta = Boolean.compare(newIsPlaying, isPlaying);
    isPlaying = newIsPlaying;
    long timeMs = Math.max(nowMs, partition.settings.scoreStartMs());
    measurements.add(Metric.VIEWER_DELTA, timeMs, delta);
    measurements.add(
        Metric.PROTOCOL_VIEWER_DELTA, timeMs, kind == ClientKind.PROTOCOL_VIEWER ? delta : 0);
  }

  private void recordHashViolation(Transfer transfer, String description, long nowMs) {
    recordViolation(
        Promise.HASH,
        nowMs,
        "%s: piece %d of title %d, source %d"
            .formatted(
                description,
                transfer.getPiece(),
                transfer.getTitle().id(),
                transfer.getSource().getSourceId()));
  }
}
