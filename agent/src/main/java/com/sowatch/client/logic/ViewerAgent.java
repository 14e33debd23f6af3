package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.source.TrackerClient;
import com.sowatch.source.TrackerLink;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's whole logic: it gets lists, fetches pieces by their deadlines, and offers its cache
 * and its slots to the trackers. Single-threaded and free of I/O. Call {@link #poll} after every
 * other method, after changing the inventory, and at the time that the last poll returned.
 */
public final class ViewerAgent {
  /**
   * What distinguishes this start of the viewer from earlier ones.
   *
   * @param incarnation random for each start
   * @param isRestart whether the peer id has been used before; if so, slots are offered only after
   *     the earlier budgets must have expired
   * @param mapVersion the last value of {@link ViewerEnvironment#persistMapVersion}, or 0
   * @param offlineMs a proven lower bound on the time since an earlier process last offered a slot
   */
  public record Start(long incarnation, boolean isRestart, long mapVersion, long offlineMs) {
    public Start(long incarnation, boolean isRestart, long mapVersion) {
      this(incarnation, isRestart, mapVersion, 0);
    }
  }

  private interface CopierFactory {
    Copier createCopier(
        long bytesPerHour,
        PieceInventory inventory,
        PieceFetcher fetcher,
        SwarmMembership membership,
        PathTable paths,
        ViewerEnvironment environment,
        RandomGenerator random,
        long nowMs);
  }

  private static final int MAX_BURST_TRANSFER_MS = 500;

  private final PathTable paths;
  private final ConnectivityReporter connectivity;
  private final PunchScheduler punches;
  private final LeaseTable leaseTable;
  private final PieceFetcher fetcher;
  private final ListRequester requester;
  private final TrackerClient client;
  private final @Nullable Copier copier;

  /** The transfer that has completed a piece since the previous poll. */
  private @Nullable Transfer acceptedTransfer;

  /**
   * Creates an idle viewer.
   *
   * @param inventory the verified pieces in the cache; the agent adds to it and evicts from it
   */
  public ViewerAgent(
      ViewerSettings settings,
      Start start,
      TrackerDirectory directory,
      PieceInventory inventory,
      ViewerEnvironment environment,
      RandomGenerator random,
      long nowMs) {
    this(settings, start, directory, inventory, environment, random, Copier::new, nowMs);
  }

  /** Creates a viewer that ignores {@code copyBytesPerHour}, so that a bundle lacks that code. */
  public static ViewerAgent createWithoutCopier(
      ViewerSettings settings,
      Start start,
      TrackerDirectory directory,
      PieceInventory inventory,
      ViewerEnvironment environment,
      RandomGenerator random,
      long nowMs) {
    return new ViewerAgent(settings, start, directory, inventory, environment, random, null, nowMs);
  }

  private ViewerAgent(
      ViewerSettings settings,
      Start start,
      TrackerDirectory directory,
      PieceInventory inventory,
      ViewerEnvironment environment,
      RandomGenerator random,
      @Nullable CopierFactory copierFactory,
      long nowMs) {
    paths = new PathTable(environment);
    connectivity = new ConnectivityReporter(environment, paths, start.incarnation());
    punches = new PunchScheduler(environment, start.incarnation());
    leaseTable = new LeaseTable(paths);
    fetcher = new PieceFetcher(settings.slotBitsPerSecond(), inventory, leaseTable, environment);
    requester =
        new ListRequester(
            settings,
            start,
            directory,
            inventory,
            fetcher,
            leaseTable,
            connectivity,
            environment,
            random,
            nowMs);
    client = requester.getClient();

    setSlotRate(settings.slotBitsPerSecond());
    SwarmMembership membership = requester.getMembership();
    copier =
        copierFactory == null || settings.copyBytesPerHour() == 0
            ? null
            : copierFactory.createCopier(
                settings.copyBytesPerHour(),
                inventory,
                fetcher,
                membership,
                paths,
                environment,
                random,
                nowMs);
    if (copier != null) {
      requester.setCopier(copier);
    }
    inventory.setListener(
        new PieceInventory.Listener() {
          @Override
          public void onReportedPiecesChanged(int titleId) {
            membership.onReportedPiecesChanged(titleId);
          }

          @Override
          public void onPieceEvicted(int titleId, int piece) {
            environment.onPieceEvicted(titleId, piece);
          }
        });
  }

  /** Adopts the trackers and the direct servers, best first, of a title's descriptor. */
  public void applyDescriptor(TrackerDirectory directory, List<ServerAddress> servers) {
    applyDescriptor(directory, servers, 0);
  }

  /** For a title that also has origins. */
  public void applyDescriptor(
      TrackerDirectory directory, List<ServerAddress> servers, int originCount) {
    client.updateDirectory(directory);
    client.setCapabilities(Capabilities.ORIGIN, originCount > 0);
    fetcher.setDirectSources(servers, originCount);
    leaseTable.setHasOnlyOrigins(originCount > 0 && servers.isEmpty());
  }

  /** Forgets the versions of maps and routes, because a new peer id may be another cluster's. */
  public void resetCluster(TrackerDirectory directory) {
    client.replaceDirectory(directory);
    requester.resetMapVersion();
  }

  /** Applies the {@code joinDelayMs} of the descriptor that was just adopted, also if it is 0. */
  public void delayJoin(int delayMs, long nowMs) {
    requester.delayJoin(delayMs, nowMs);
  }

  /**
   * Joins a title or seeks in it: the playback time of {@code piece} is now, and later ones follow.
   */
  public void play(Title title, int piece, long nowMs) {

    leaseTable.timing.setMinLeadMs(0);
    fetcher.play(title, piece, nowMs);
    requester.setTitle(title, nowMs);
  }

  /**
   * Joins a title, and fetches nothing until readers are reported.
   *
   * @param tracks they partition the title's pieces, in order
   */
  public void followReaders(Title title, List<Track> tracks, MemoryCache memory, long nowMs) {
    // The playback times of readers are estimates, and one that arrives early waits.
    leaseTable.timing.setMinLeadMs(Assignment.DEFAULT_LEAD_MS);
    fetcher.followReaders(title, tracks, memory, nowMs);
    requester.setTitle(title, nowMs);
  }

  /** A reader is at the byte {@code position} of the title. Call {@link #followReaders} first. */
  public void recordRead(long position, long nowMs) {
    fetcher.getReaderQueue().recordRead(position, nowMs);
  }

  /** A reader has consumed {@code byteCount} bytes, the last of them at {@code position}. */
  public void countReadBytes(long position, int byteCount) {
    fetcher.getReaderQueue().countReadBytes(position, byteCount);
  }

  /** A reader has ended at {@code position}. */
  public void recordClose(long position, long nowMs) {
    fetcher.getReaderQueue().recordClose(position, nowMs);
  }

  /** As {@link #awaitBytes}, for a reader that may read to the end of the title. */
  public void awaitPiece(long position, long nowMs) {
    awaitBytes(position, Long.MAX_VALUE, nowMs);
  }

  /**
   * As {@link #recordRead}, for a reader that is blocked until its byte is verified, and will read
   * to {@code endPosition}. Call it again if the piece ceases to be {@linkplain #isAwaited awaited}
   * before that byte is verified.
   */
  public void awaitBytes(long position, long endPosition, long nowMs) {
    fetcher.countServedReads(nowMs);
    fetcher.getReaderQueue().awaitBytes(position, endPosition, nowMs);
  }

  /**
   * As {@link #awaitBytes}, for a web player's request for a segment. See {@link DirectStarts}.
   *
   * @param isStarved false if the player is only filling its buffer, which needs no further slots
   * @param isBuffering whether playback waits for the rest of the segment, not only for this byte
   */
  public void awaitSegmentBytes(
      long position, long endPosition, boolean isStarved, boolean isBuffering, long nowMs) {
    awaitBytes(position, endPosition, nowMs);
    ReadStream stream = fetcher.getReaderQueue().recordRead(position, nowMs);
    PieceJob job = fetcher.getReaderQueue().findJob(stream.piece);
    if (isBuffering && job != null) {
      job.blockedOffset = -1;
    }
    stream.readsWholeSegments = true;
    stream.slackMs = 0;
    if (!isStarved) {
      stream.clearWaits();
    }
  }

  /** As {@link #recordRead}, for a player whose buffer can wait {@code slackMs} for that byte. */
  public void recordEarlyRead(long position, int slackMs, long nowMs) {
    fetcher.getReaderQueue().recordRead(position, nowMs).slackMs = slackMs;
  }

  /** Returns whether {@code piece} has a job, also one that only prefetches it. */
  public boolean hasJob(int piece) {
    return fetcher.getReaderQueue().findJob(piece) != null;
  }

  /** Returns whether a job is fetching bytes of {@code piece} for readers. */
  public boolean isAwaited(int piece) {
    return fetcher.isAwaitedByReader(piece);
  }

  /** Every reader that had been blocked on {@code piece} has got its bytes, and has left. */
  public void releasePiece(int piece, long nowMs) {
    fetcher.releasePiece(piece, nowMs);
  }

  /** Every reader that was blocked on {@code piece} has given up. */
  public void abandonPiece(int piece, long nowMs) {
    fetcher.abandonPiece(piece, nowMs);
  }

  /** Counts a piece whose last blocks came from a transfer that was then cancelled. */
  public void countPiece() {
    fetcher.countPiece();
  }

  /** See {@link ViewerEnvironment#requestCopyGrant}. */
  public void onCopyGranted(Title title, long nowMs) {
    Objects.requireNonNull(copier).onGranted(title, nowMs);
  }

  /** Stops playing and frees the viewer's leases. It goes on serving its cache. */
  public void stop(long nowMs) {

    fetcher.stop(nowMs);
    requester.setTitle(null, nowMs);
  }

  /** Stops playing and serving. The next poll tells the trackers; polling further is optional. */
  public void leave(long nowMs) {

    fetcher.stop(nowMs);
    requester.leave(nowMs);
  }

  /** Changes the slots that are offered. The caller also updates its {@code UploadGate}. */
  public void setSlotCount(int slotCount, long nowMs) {
    requester.setSlotCount(slotCount, nowMs);
  }

  /**
   * With {@link SharingMode#OFF}, no further transfer uses a peer. The caller offers slots only
   * with {@link SharingMode#FULL}.
   */
  public void setSharingMode(SharingMode mode) {
    connectivity.setServersOnly(mode == SharingMode.OFF);
    leaseTable.setServersOnly(mode == SharingMode.OFF);
  }

  /** Reports the rate that an upload can expect, if that is above the promised one. */
  public void setSlotRate(long bitsPerSecond) {
    client.setSlotRate(bitsPerSecond);
    connectivity.relayCapacity.setSlotRate(bitsPerSecond);
  }

  /**
   * Call before the peer id changes: no slot is offered until the old id's budgets have expired.
   */
  public void holdSlots(long nowMs) {
    client.startRestartHold(nowMs);
  }

  /** Sets how busy the viewer's uplink is apart from its uploads. */
  public void setLoadPercent(int loadPercent) {
    client.setLoadPercent(loadPercent);
  }

  /** Sets the key with which the viewer serves pieces. Call before it offers a slot. */
  public void setKeyFingerprint(KeyFingerprint fingerprint) {
    connectivity.setKeyFingerprint(fingerprint);
  }

  /** See {@link SourceSelector#isStartDirect}, which is true by default. */
  public void setStartDirect(boolean isStartDirect) {
    leaseTable.setStartDirect(isStartDirect);
  }

  /** Records each piece in {@code log} from now on. */
  public void setPieceLog(PieceLog log) {
    fetcher.setPieceLog(log);
  }

  /** Declares that the environment opens relayed paths, and dials relays as a source. */
  public void enableRelayedPaths() {
    client.addCapabilities(Capabilities.RELAYED_PATHS);
  }

  /** Declares that the environment can be a relay. The viewer offers that while it is open. */
  public void enableRelaying() {
    connectivity.relayCapacity.enable();
  }

  /** Makes the viewer fetch over TCP only, and upload nothing. */
  public void disableUdpTransfers() {
    connectivity.disableUdpTransfers();
  }

  /** Sets a browser's class. Call it before the first poll, and again when the class changes. */
  public void setBrowserReachability(Reachability reachability) {
    connectivity.setBrowserReachability(reachability);
  }

  /** Returns the presumed leader of a shard, or null if the viewer has no link to that shard. */
  public @Nullable Endpoint findLeader(int shardId) {
    TrackerLink link = client.findLink(shardId);
    return link == null ? null : link.getLeader();
  }

  /** Returns the class that the viewer reports. A tracker overrides it for an HTTPS exchange. */
  public Reachability getReachability() {
    return connectivity.getReachability();
  }

  /** Handles any authenticated message. */
  public void onTrackerMessage(TrackerMessage message, long nowMs) {
    if (message instanceof Reply reply) {
      onReply(reply, nowMs);
    } else if (message instanceof Hint hint) {
      client.onHint(hint, nowMs);
    } else if (message instanceof Reflection reflection) {
      connectivity.onReflection(reflection, nowMs);
    } else if (message instanceof RendezvousNotice notice) {
      punches.onNotice(notice, client.getSlotCount(), nowMs);
    }
  }

  /** Handles a punch, which is not authenticated. */
  public void onPunch(long leaseId, Endpoint origin, long nowMs) {
    paths.onPunch(leaseId, origin, nowMs);
  }

  /** The handshake of {@link PathEnvironment#openPath} has succeeded. */
  public void onPathOpened(Path path, long nowMs) {
    paths.onPathOpened(path);
    leaseTable.updatePaths(nowMs);
  }

  /** The handshake has failed, or the open connection has ended. */
  public void onPathFailed(Path path, long nowMs) {
    paths.onPathFailed(path, nowMs);
  }

  /** Handles an authenticated reply. */
  public void onReply(Reply reply, long nowMs) {
    requester.receiveReply(reply, nowMs);
  }

  /** See {@link PieceFetcher#onTransferFailed}. */
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    if (!transfer.isCopy()) {
      fetcher.onTransferFailed(transfer, failure, nowMs);
      leaseTable.timing.setLinkSlow(fetcher.isLinkSlow());
    } else if (copier != null && copier.isRunning(transfer)) {
      copier.onTransferFailed(transfer, failure, nowMs);
    }
  }

  /** See {@link PieceFetcher#onTransferFinished}. */
  public boolean onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    if (transfer.isCopy()) {
      if (copier != null && copier.isRunning(transfer)) {
        copier.onTransferFinished(transfer, isVerified, nowMs);
      }
      return false;
    }
    boolean isAccepted = fetcher.onTransferFinished(transfer, isVerified, nowMs);
    if (isAccepted) {
      leaseTable.timing.recordPiece(fetcher.isLinkSlow(), nowMs);
      connectivity.relayCapacity.recordTransfer(transfer, fetcher.isLinkSlow(), nowMs);
      acceptedTransfer = transfer;
    }
    return isAccepted;
  }

  /** Does what is due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    leaseTable.beginPoll();
    long nextMs = Math.min(paths.poll(nowMs), punches.poll(nowMs));
    leaseTable.updatePaths(nowMs);
    fetcher.setUploading(client.getSlotCount() > 0);
    nextMs = Math.min(nextMs, fetcher.poll(nowMs));
    reportAcceptedPiece(nowMs);
    nextMs = Math.min(nextMs, leaseTable.getRetryMs());
    nextMs = Math.min(nextMs, copier == null ? nextMs : copier.poll(nowMs));
    nextMs = Math.min(nextMs, requester.poll(nowMs));
    return Math.min(nextMs, connectivity.poll(client.getDirectory(), nowMs));
  }

  /** Returns the measured rate of a downlink that is slower than one slot, else infinity. */
  public double getDownlinkLimitBytesPerMs(long nowMs) {
    return fetcher.getDownlinkLimitBytesPerMs(nowMs);
  }

  /** A window's pieces arrive in a burst. A heartbeat after the first would omit the others. */
  private void reportAcceptedPiece(long nowMs) {
    if (acceptedTransfer != null
        && (!fetcher.isTransferring()
            || nowMs - acceptedTransfer.startedMs > MAX_BURST_TRANSFER_MS)) {
      for (TrackerLink link : client.getLinks()) {
        link.advanceHeartbeat(nowMs);
      }
    }
    acceptedTransfer = null;
  }
}
