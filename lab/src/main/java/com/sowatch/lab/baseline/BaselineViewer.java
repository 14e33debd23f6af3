package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.PieceFetcher;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.history.TitleValues;
import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.lab.network.HostPrefetcher;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerMessage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A viewer of a baseline policy. It announces each new piece at once, and asks for a list as often
 * as the product refreshes, or with its next announcement if the list could not supply a piece.
 */
public final class BaselineViewer implements ViewerLogic, PieceInventory.Listener {
  private static final int HEARTBEAT_MS = 4_500;
  private static final int SILENCE_MS = 6_000;

  /** With fewer local holders, a sticky viewer asks for a list with every announcement. */
  private static final int MIN_LOCAL_HOLDER_COUNT = 3;

  /** Two round trips and a margin, after which a slot's time must still fit the deadline. */
  private static final int CONNECT_MS = 500;

  private static final LongArrayList NO_IDS = new LongArrayList();

  private static final Prefetcher.Node OBJECT_GRAPH =
      HostPrefetcher.defineViewerGraph(
          BaselineViewer.class,
          """
          logic.context logic.title logic.changedTitleIds logic.listing logic.stickyPeers
          logic.fetcher.link logic.fetcher.queue.jobs logic.fetcher.runner.history
          logic.fetcher.runner.suspects logic.selector.searches logic.selector.avoidedIds
          logic.selector.peers.*.pieces logic.paths.entries.*.connector logic.paths.failedIds
          logic.paths.classifier logic.paths.punches logic.paths.table
          """);

  private final World world;
  private final Policy policy;
  private final @Nullable TitleValues titleValues;
  private final Context context;
  private final Consumer<Announcement> tracker;
  private final PeerPaths paths;
  private final ListSelector selector;
  private final PieceFetcher fetcher;
  private final @Nullable StickyPeers stickyPeers;

  /** The titles other than the playing one whose announcement is out of date. */
  private final IntArrayList changedTitleIds = new IntArrayList(0, IntArrayList.DEFAULT_NULL_VALUE);

  /** What the latest heartbeat announced. */
  private @Nullable Listing listing;

  private long listingExpiryMs;
  private Title title = new Title(0, 1, 1, 1);
  private int slotCount;

  /** The first piece that was missing at the latest announcement. */
  private int nextPiece;

  private long announcedMs;
  private long heartbeatMs;
  private long refreshMs;
  private long descriptorRefreshMs;
  private long playedRunTimeMs;

  public BaselineViewer(
      World world,
      Policy policy,
      @Nullable TitleValues titleValues,
      Context context,
      Consumer<Announcement> tracker,
      BiConsumer<Listing, RendezvousNotice> rendezvous) {
    this.world = world;
    this.policy = policy;
    this.titleValues = titleValues;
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
    int endPiece = findEndPiece(title, firstPiece);
    Topology map = world.getMap(runTimeMs);
    if (stickyPeers != null) {
      List<Listing> peers =
          stickyPeers.mergePeers(
              request, list, firstPiece, endPiece, map, selector::isAvoided, paths::hasPath);
      selector.setPeers(peers, stickyPeers.countLocalPeers(), request.firstPiece() >= 0);
      selector.planEarlyFetch(
          title, firstPiece, context.inventory().getReportedPieces(title.id()), announcedMs);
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
  public Prefetcher.Node getObjectGraph() {
    return OBJECT_GRAPH;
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
      listing = null;
      putRetentionValue(title.id());
      context.inventory().getTitleIds().forEach(this::putRetentionValue);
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
    listing = null;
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
  public void onReportedPiecesChanged(int titleId) {
    if (titleId != title.id() && !changedTitleIds.containsInt(titleId)) {
      changedTitleIds.addInt(titleId);
    }
  }

  @Override
  public void onCrash() {
    context.inventory().getTitleIds().forEach(this::onReportedPiecesChanged);
    announceCachedTitles(listingExpiryMs);
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    context.environment().onPieceEvicted(titleId, piece);
  }

  private void putRetentionValue(int titleId) {
    if (titleValues != null) {
      int value = titleValues.computeValue(context.peerId(), titleId, titleId == title.id());
      context
          .inventory()
          .putRetentionValue(new RetentionValue(titleId, 0, Limits.MAX_PIECE_COUNT, value));
    }
  }

  private void sendHeartbeat(long nowMs) {
    int firstPiece = -1;
    announcedMs = nowMs;
    int piece = fetcher.findNextPiece(Long.MAX_VALUE);
    nextPiece = selector.isEarlyPiece(piece) ? nextPiece : Math.max(nextPiece, piece);
    boolean isEager =
        stickyPeers != null && selector.countLocalHolders(nextPiece) < MIN_LOCAL_HOLDER_COUNT;
    if (nowMs >= refreshMs || selector.needsList() || isEager) {
      refreshMs = nowMs + Timing.REFRESH_MS;
      firstPiece =
          stickyPeers != null ? nextPiece : fetcher.findNextPiece(nowMs + Timing.REFRESH_MS);
    }
    if (nowMs >= descriptorRefreshMs || selector.needsList()) {
      descriptorRefreshMs = nowMs + Timing.REFRESH_MS;
      applyDescriptor(
          world
              .servers()
              .findNearestServers(
                  title.id(),
                  getLocation(),
                  Long.hashCode(context.start().incarnation()),
                  context.group().getNowMs()));
    }
    if (policy == Policy.SERVERS_ONLY) {
      return;
    }
    paths.refreshMapping(nowMs);
    long runTimeMs = context.group().getNowMs();
    Listing previous = listing;
    listing = createListing(title.id());
    listingExpiryMs = runTimeMs + SILENCE_MS;
    LongArrayList keptIds = stickyPeers == null ? NO_IDS : stickyPeers.listKeptIds();
    tracker.accept(
        new Announcement(title.id(), listing, firstPiece, keptIds, runTimeMs, listingExpiryMs));
    if (previous == null
        || previous.reachability() != listing.reachability()
        || !previous.endpoint().equals(listing.endpoint())) {
      context.inventory().getTitleIds().forEach(this::onReportedPiecesChanged);
    }
    announceCachedTitles(Long.MAX_VALUE);
  }

  private void announceCachedTitles(long expiryMs) {
    boolean isSharing = context.settings().sharesCachedTitles() && policy != Policy.SERVERS_ONLY;
    for (int i = 0; isSharing && i < changedTitleIds.size(); i++) {
      int titleId = changedTitleIds.getInt(i);
      if (titleId != title.id()) {
        long runTimeMs = context.group().getNowMs();
        tracker.accept(
            new Announcement(titleId, createListing(titleId), -1, NO_IDS, runTimeMs, expiryMs));
      }
    }
    changedTitleIds.clear();
  }

  private Listing createListing(int titleId) {
    return paths.createListing(
        slotCount == 0 ? RangeSet.EMPTY : context.inventory().getReportedPieces(titleId));
  }

  /** Only the holders of a piece that is due before the next list are worth keeping. */
  static int findEndPiece(Title title, int firstPiece) {
    return firstPiece + 2 + Timing.LEASE_MS / title.pieceDurationMs();
  }

  private int getLocation() {
    return PeerIds.getLocation(context.peerId());
  }
}
