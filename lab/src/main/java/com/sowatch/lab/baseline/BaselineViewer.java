package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.PieceFetcher;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerMessage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A viewer of a baseline policy. It announces each new piece at once, and asks for a list as often
 * as the product refreshes, or with its next announcement if the list could not supply a piece.
 */
public final class BaselineViewer implements ViewerLogic, PieceInventory.Listener {
  private static final int HEARTBEAT_MS = 4_500;

  /** With fewer local holders, a sticky viewer asks for a list with every announcement. */
  private static final int MIN_LOCAL_HOLDER_COUNT = 3;

  /** Two round trips and a margin, after which a slot's time must still fit the deadline. */
  private static final int CONNECT_MS = 500;

  private static final LongArrayList NO_IDS = new LongArrayList();

  private final World world;
  private final Policy policy;
  private final Context context;
  private final Consumer<Announcement> tracker;
  private final PeerPaths paths;
  private final ListSelector selector;
  private final PieceFetcher fetcher;
  private final @Nullable StickyPeers stickyPeers;
  private List<Integer> sharedTitleIds = List.of();
  private Title title = new Title(0, 1, 1, 1);
  private int slotCount;

  /** The first piece that was missing at the latest announcement. */
  private int nextPiece;

  private long heartbeatMs;
  private long refreshMs;
  private long playedRunTimeMs;

  public BaselineViewer(
      World world,
      Policy policy,
      Context context,
      Consumer<Announcement> tracker,
      BiConsumer<Listing, RendezvousNotice> rendezvous) {
    this.world = world;
    this.policy = policy;
    this.context = context;
    this.tracker = tracker;
    paths =
        new PeerPaths(
            context, (int) world.scenario().trackers().roundTrip().toMillis(), rendezvous);
    slotCount = context.settings().slotCount();
    selector = new ListSelector(policy, paths);
    stickyPeers =
        policy == Policy.VIEWER_RANKED_STICKY
            ? new StickyPeers(world.geography(), getLocation())
            : null;
    fetcher =
        new PieceFetcher(
            context.settings().slotBitsPerSecond(),
            context.inventory(),
            selector,
            context.environment());
    context.inventory().setListener(this);
  }

  /** Adopts the answer to {@code request}, unless the viewer has since joined or sought. */
  public void onList(Announcement request, List<Listing> list) {
    long runTimeMs = context.group().getNowMs();
    if (request.firstPiece() >= 0) {
      context.recorder().onBaselineList(request.sentMs(), runTimeMs);
    }
    if (request.sentMs() < playedRunTimeMs) {
      return;
    }
    int firstPiece = request.firstPiece() >= 0 ? request.firstPiece() : nextPiece;
    // Only the holders of a piece that is due before the next list are worth keeping.
    int endPiece = firstPiece + 2 + Timing.LEASE_MS / title.pieceDurationMs();
    Topology map = world.getMap(runTimeMs);
    if (stickyPeers != null) {
      List<Listing> peers =
          stickyPeers.mergePeers(request, list, firstPiece, endPiece, map, selector::isAvoided);
      selector.setPeers(peers, stickyPeers.countLocalPeers(), request.firstPiece() >= 0);
      return;
    }
    List<Listing> holders =
        list.stream().filter(peer -> peer.holdsAnyPiece(firstPiece, endPiece)).toList();
    selector.setPeers(
        policy == Policy.VIEWER_RANKED
            ? BaselineTracker.rankListings(holders, map, getLocation())
            : holders,
        0,
        true);
  }

  @Override
  public void applyDescriptor(List<ServerAddress> servers) {
    selector.setServers(servers);
    fetcher.setDirectServers(servers);
  }

  @Override
  public void play(Title newTitle, int piece, long nowMs) {
    if (!newTitle.equals(title)) {
      title = newTitle;
      if (stickyPeers != null) {
        stickyPeers.clear();
      }
      sharedTitleIds =
          context.settings().sharesCachedTitles() ? context.inventory().getTitleIds() : List.of();
    }
    fetcher.play(title, piece, nowMs);
    nextPiece = piece;
    long slotTimeMs = title.pieceBytes() * 8_000L / context.settings().slotBitsPerSecond();
    selector.restart(Math.max(CONNECT_MS, Timing.PIECE_DEADLINE_MS - slotTimeMs - CONNECT_MS));
    playedRunTimeMs = context.group().getNowMs();
    heartbeatMs = nowMs;
  }

  @Override
  public void leave(long nowMs) {
    fetcher.stop(nowMs);
    setSlotCount(0, nowMs);
  }

  @Override
  public void setSlotCount(int newSlotCount, long nowMs) {
    slotCount = newSlotCount;
    heartbeatMs = nowMs;
  }

  @Override
  public void onTrackerMessage(TrackerMessage message, long nowMs) {
    Reachability previous = paths.getReachability();
    paths.onTrackerMessage(message, nowMs);
    if (paths.getReachability() != previous) {
      heartbeatMs = nowMs;
      // The first list was drawn without regard to the viewer's class.
      refreshMs = paths.getReachability().needsOpenSource() ? nowMs : refreshMs;
    }
  }

  @Override
  public void onPunch(long leaseId, Endpoint origin, long nowMs) {
    paths.onPunch(leaseId, origin, nowMs);
  }

  @Override
  public void onPathOpened(Path path, long nowMs) {
    paths.onPathOpened(path);
  }

  @Override
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    fetcher.onTransferFailed(transfer, failure, nowMs);
  }

  @Override
  public void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    if (fetcher.onTransferFinished(transfer, isVerified, nowMs)) {
      selector.endSearch(transfer.getPiece());
      heartbeatMs = nowMs;
    }
  }

  @Override
  public long poll(long nowMs) {
    paths.expirePaths(nowMs);
    long nextMs = fetcher.poll(nowMs);
    if (nowMs >= heartbeatMs) {
      heartbeatMs = nowMs + HEARTBEAT_MS;
      sendHeartbeat(nowMs);
    }
    nextMs = Math.min(nextMs, paths.poll(nowMs));
    return Math.min(Math.min(nextMs, heartbeatMs), selector.getRetryMs(nowMs));
  }

  @Override
  public void onReportedPiecesChanged(int titleId) {}

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    context.environment().onPieceEvicted(titleId, piece);
  }

  private void sendHeartbeat(long nowMs) {
    int firstPiece = -1;
    nextPiece = Math.max(nextPiece, fetcher.findNextPiece(Long.MAX_VALUE));
    boolean isEager =
        stickyPeers != null && selector.countLocalHolders(nextPiece) < MIN_LOCAL_HOLDER_COUNT;
    if (nowMs >= refreshMs || selector.needsList() || isEager) {
      refreshMs = nowMs + Timing.REFRESH_MS;
      firstPiece =
          stickyPeers != null ? nextPiece : fetcher.findNextPiece(nowMs + Timing.REFRESH_MS);
      applyDescriptor(
          world
              .servers()
              .findNearestServers(
                  title.id(),
                  getLocation(),
                  Long.hashCode(context.start().incarnation()),
                  context.group().getNowMs()));
    }
    if (policy != Policy.SERVERS_ONLY) {
      paths.refreshMapping(nowMs);
      announceTitle(
          title.id(), firstPiece, stickyPeers == null ? NO_IDS : stickyPeers.listKeptIds());
      for (int titleId : sharedTitleIds) {
        if (titleId != title.id()) {
          announceTitle(titleId, -1, NO_IDS);
        }
      }
    }
  }

  private void announceTitle(int titleId, int firstPiece, LongArrayList keptIds) {
    RangeSet pieces =
        slotCount == 0 ? RangeSet.EMPTY : context.inventory().getReportedPieces(titleId);
    var listing = paths.createListing(pieces);
    tracker.accept(
        new Announcement(titleId, listing, firstPiece, keptIds, context.group().getNowMs()));
  }

  private int getLocation() {
    return PeerIds.getLocation(context.peerId());
  }
}
