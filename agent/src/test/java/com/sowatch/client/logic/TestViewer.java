package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.source.UploadGate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A viewer whose transfers advance at their source's rate, or their share of its downlink. */
final class TestViewer extends TestNode implements ViewerEnvironment {
  private static final int STEP_MS = 50;
  private static final int INITIAL_WINDOW_BYTES = 14_600;

  private final Set<Download> runningDownloads = new HashSet<>();
  private final Set<Download> openDownloads = new HashSet<>();
  private final Map<TestNode, Integer> windowBytesBySource = new HashMap<>();
  private boolean isDescriptorRequested;
  private @Nullable Title readTitle;

  /** One transfer, as both of its ends see it. */
  private final class Download implements UploadGate.Upload {
    final Transfer transfer;
    final TestNode source;
    final int handshakeMs;
    final long viewerIncarnation = incarnation;
    int receivedBytes;
    boolean isCorrupt;
    @Nullable CorruptBlock corruptBlock;
    boolean isCancelled;
    boolean isRefused;
    long endMs = Long.MAX_VALUE;

    /** The end of the latest step without a received byte. */
    long silentUntilMs = cluster.nowMs;

    UploadGate.@Nullable Verdict verdict;

    Download(Transfer transfer) {
      this.transfer = transfer;
      source =
          transfer.getSource() instanceof DirectSource.Origin origin
              ? cluster.origins.get(origin.index())
              : requireNonNull(cluster.nodes.get(transfer.getSource().getSourceId()));
      handshakeMs = (windowBytesBySource.containsKey(source) ? 1 : 3) * source.roundTripMs;
    }

    @Override
    public void abort() {
      isRefused = true;
    }

    void requestPiece() {
      int titleId = transfer.getTitle().id();
      Ticket ticket = transfer.getTicket();
      if (source.isOverloaded) {
        verdict = UploadGate.Verdict.OVERLOADED;
      } else if (source.containsPiece(titleId, transfer.getPiece())) {
        verdict =
            ticket == null
                ? source.gate.admitDirect(this, cluster.nowMs)
                : source.gate.admitTicketed(this, ticket, titleId, cluster.nowMs);
      }
      endMs = ticket == null ? Long.MAX_VALUE : ticket.getUploadEndMs(cluster.nowMs);
      isRefused = verdict != UploadGate.Verdict.ADMITTED;
      cluster.scheduleEvent(cluster.nowMs + STEP_MS, this::receiveBytes);
    }

    /** Each delivered byte widens the window by one, as in slow start. */
    private int limitByWindow(int byteCount) {
      int roundTripMs = Math.max(slowStartRoundTripMs, source.roundTripMs);
      if (roundTripMs == 0) {
        return byteCount;
      }
      int windowBytes = windowBytesBySource.getOrDefault(source, INITIAL_WINDOW_BYTES);
      int limitedCount = Math.min(byteCount, windowBytes / roundTripMs * STEP_MS);
      windowBytesBySource.put(source, windowBytes + limitedCount);
      return limitedCount;
    }

    private int allocateRate() {
      int bytesPerMs =
          Math.min(
              source.uploadBytesPerMs,
              source.uplinkBytesPerMs / Math.max(1, source.gate.getUploadCount()));
      if (unequalLink == null) {
        return Math.min(bytesPerMs, downlinkBytesPerMs / (runningDownloads.size() + 1));
      }
      int windowBytes = windowBytesBySource.getOrDefault(source, INITIAL_WINDOW_BYTES);
      return unequalLink.allocateRate(
          this,
          Math.min(bytesPerMs, windowBytes / source.roundTripMs),
          downlinkBytesPerMs,
          source.roundTripMs,
          STEP_MS,
          cluster.nowMs);
    }

    void leaveLink() {
      if (unequalLink != null) {
        unequalLink.removeFlow(this);
      }
    }

    void receiveBytes() {
      runningDownloads.remove(this);
      openDownloads.remove(this);
      if (isCancelled || isCrashed || viewerIncarnation != incarnation) {
        source.gate.releaseSlot(this);
        return;
      }
      if (transfer.getTicket() != null) {
        cluster.checker.checkTicket(transfer.getTicket(), cluster.nowMs - 1);
      }
      if (isRefused && !source.isCrashed) {
        leaveLink();
        agent.onTransferFailed(transfer, FailureKind.REFUSED, cluster.nowMs);
        poll();
        return;
      }
      if (cluster.nowMs > endMs && !source.isCrashed) {
        leaveLink();
        source.gate.releaseSlot(this);
        agent.onTransferFailed(transfer, FailureKind.UNREACHABLE, cluster.nowMs);
        poll();
        return;
      }
      long elapsedMs = cluster.nowMs - transfer.startedMs - firstByteDelayMs - handshakeMs;
      if (!source.isCrashed && elapsedMs >= 0 && elapsedMs < pauseAfterFirstByteMs) {
        receivedBytes = 1;
      } else if (!source.isCrashed && elapsedMs >= 0) {
        int previousBytes = receivedBytes;
        receivedBytes =
            Math.min(transfer.getLength(), receivedBytes + limitByWindow(STEP_MS * allocateRate()));
        isCorrupt |= source.isCorrupt;
        if (transfer.isBlockwise() && isCorrupt) {
          corruptBlock =
              new CorruptBlock(transfer, Transfer.alignDown(transfer.getOffset() + previousBytes));
          cancelTransfer(transfer);
          agent.onTransferFinished(transfer, false, cluster.nowMs);
          poll();
          return;
        } else if (transfer.isBlockwise()) {
          blocks.addBlocks(transfer, receivedBytes);
        }
      }
      if (source.isCrashed || receivedBytes == transfer.getLength()) {
        leaveLink();
      }
      silentUntilMs = receivedBytes == 0 ? cluster.nowMs : silentUntilMs;
      if (receivedBytes < transfer.getLength()) {
        if (!source.isCrashed) {
          runningDownloads.add(this);
        }
        openDownloads.add(this);
        cluster.scheduleEvent(cluster.nowMs + STEP_MS, this::receiveBytes);
      } else {
        source.gate.releaseSlot(this);
        agent.onTransferFinished(transfer, isVerified(transfer), cluster.nowMs);
        poll();
      }
    }
  }

  final TestBlocks blocks = new TestBlocks();
  final PieceInventory inventory = new PieceInventory(1_000_000);
  final List<Transfer> startedTransfers = new ArrayList<>();
  final List<Transfer> acceptedTransfers = new ArrayList<>();
  final List<Integer> evictedPieces = new ArrayList<>();
  final Set<Long> unreachableSourceIds = new HashSet<>();
  final List<Long> dialedSourceIds = new ArrayList<>();
  ViewerAgent agent;
  @Nullable Endpoint localEndpoint;
  @Nullable Endpoint answeringEndpoint;
  int connectDelayMs;
  int firstByteDelayMs;
  int pauseAfterFirstByteMs;
  int replyDelayMs;
  long offlineMs;

  /** Above 0, the first bytes from each source arrive in slow start. */
  int slowStartRoundTripMs;

  int downlinkBytesPerMs = Integer.MAX_VALUE;

  /** Without one, transfers get equal shares. With one, every source needs a round trip. */
  @Nullable UnequalLink unequalLink;

  boolean isOffline;
  boolean isStorageFailing;
  int latePieceCount;

  /** The longest lead in any list since the test last reset it. */
  int maxLeadSeconds;

  long persistedMapVersion;

  boolean isCopyGranted = true;
  int copyGrantRequestCount;
  private final long copyBytesPerHour;

  TestViewer(TestCluster cluster, long peerId, int slotCount, long copyBytesPerHour) {
    super(cluster, peerId, slotCount);
    this.copyBytesPerHour = copyBytesPerHour;
    agent = createAgent(false);
  }

  void play(Title title, int piece) {
    agent.play(title, piece, cluster.nowMs);
    poll();
  }

  void followReaders(Title title, List<Track> tracks) {
    readTitle = title;
    agent.followReaders(title, tracks, blocks, cluster.nowMs);
    poll();
  }

  void readAt(long position) {
    Title title = requireNonNull(readTitle);
    if (containsPiece(title.id(), (int) (position / title.pieceBytes()))) {
      agent.recordRead(position, cluster.nowMs);
    } else {
      agent.awaitPiece(position, cluster.nowMs);
    }
    poll();
  }

  void abandonPiece(int piece) {
    agent.abandonPiece(piece, cluster.nowMs);
    poll();
  }

  /** Counts the transfers of this process that have neither ended nor been cancelled. */
  long countOpenTransfers() {
    return openDownloads.stream().filter(open -> open.viewerIncarnation == incarnation).count();
  }

  long countReceivedBytes(int piece) {
    return startedTransfers.stream()
        .filter(transfer -> transfer.getPiece() == piece)
        .mapToLong(this::getReceivedBytes)
        .sum();
  }

  @Override
  public @Nullable CorruptBlock findCorruptBlock(Transfer rejected) {
    return getDownload(rejected).corruptBlock;
  }

  @Override
  public boolean isPieceComplete(Transfer transfer) {
    return !transfer.isBlockwise()
        || blocks.findMissingBlock(transfer.getPiece(), 0)
            >= transfer.getTitle().getPieceLength(transfer.getPiece());
  }

  @Override
  public void onPieceMissed(int titleId, int piece) {
    latePieceCount++;
  }

  void stop() {
    agent.stop(cluster.nowMs);
    poll();
  }

  void leave() {
    agent.leave(cluster.nowMs);
    poll();
  }

  /**
   * Runs the cluster until {@code pieceCount} more pieces are accepted, and returns their last
   * transfers.
   */
  List<Transfer> fetchPieces(int pieceCount) {
    int firstIndex = acceptedTransfers.size();
    cluster.runUntil(() -> acceptedTransfers.size() >= firstIndex + pieceCount);
    return List.copyOf(acceptedTransfers.subList(firstIndex, acceptedTransfers.size()));
  }

  List<SourceFailure> getReportedFailures() {
    return sentExchanges.stream()
        .flatMap(exchange -> exchange.usage().failures().stream())
        .distinct()
        .toList();
  }

  @Override
  public Role getRole() {
    return Role.VIEWER;
  }

  @Override
  public @Nullable Endpoint getLocalEndpoint() {
    return localEndpoint;
  }

  @Override
  public void answerLocalQueries(@Nullable Endpoint endpoint) {
    answeringEndpoint = endpoint;
  }

  @Override
  public boolean openPath(Path path) {
    dialedSourceIds.add(path.getSourceId());
    return !unreachableSourceIds.contains(path.getSourceId());
  }

  @Override
  public void startTransfer(Transfer transfer) {
    Download download = new Download(transfer);
    transfer.setAttachment(download);
    startedTransfers.add(transfer);
    openDownloads.add(download);
    download.requestPiece();
  }

  @Override
  public void cancelTransfer(Transfer transfer) {
    Download download = getDownload(transfer);
    download.isCancelled = true;
    download.leaveLink();
    if (download.source.roundTripMs > 0) {
      windowBytesBySource.remove(download.source);
    }
    openDownloads.remove(download);
    download.source.gate.releaseSlot(download);
  }

  @Override
  public int getReceivedBytes(Transfer transfer) {
    return getDownload(transfer).receivedBytes;
  }

  @Override
  public boolean isConnected(Transfer transfer) {
    return !getDownload(transfer).source.isCrashed
        && cluster.nowMs >= transfer.startedMs + connectDelayMs;
  }

  @Override
  public int getRoundTripMs(Transfer transfer) {
    int roundTripMs = getDownload(transfer).source.roundTripMs;
    return isConnected(transfer) && cluster.nowMs >= transfer.startedMs + roundTripMs
        ? roundTripMs
        : 0;
  }

  @Override
  public double getArrivalBytesPerMs(Transfer transfer) {
    return (double) getReceivedBytes(transfer)
        / Math.max(1, cluster.nowMs - getDownload(transfer).silentUntilMs);
  }

  @Override
  public boolean isRetryInvited(Transfer transfer) {
    return getDownload(transfer).verdict == UploadGate.Verdict.BUSY;
  }

  @Override
  public boolean isPieceMissing(Transfer transfer) {
    return getDownload(transfer).isRefused && getDownload(transfer).verdict == null;
  }

  @Override
  public boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified) {
    return getDownload(segment).isCorrupt;
  }

  @Override
  public void onPieceAccepted(Transfer transfer, boolean isLate) {
    assertThat(isVerified(transfer)).as("accepted piece matches the manifest").isTrue();
    acceptedTransfers.add(transfer);
    blocks.removePiece(transfer.getPiece());
    latePieceCount += isLate ? 1 : 0;
  }

  @Override
  public void requestCopyGrant(int titleId) {
    copyGrantRequestCount++;
    if (isCopyGranted) {
      cluster.scheduleEvent(
          cluster.nowMs + 100,
          () -> {
            agent.onCopyGranted(ClusterFixture.createTitle(titleId, 4_000), cluster.nowMs);
            poll();
          });
    }
  }

  @Override
  public void persistMapVersion(long mapVersion) {
    if (isStorageFailing) {
      throw new UncheckedIOException(new IOException("read-only file system"));
    }
    assertThat(mapVersion).isGreaterThan(persistedMapVersion);
    persistedMapVersion = mapVersion;
  }

  @Override
  public void onTitleWithdrawn(int titleId) {
    throw new AssertionError("the test cluster never withdraws title " + titleId);
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    assertThat(inventory.containsPiece(titleId, piece)).isFalse();
    evictedPieces.add(piece);
  }

  @Override
  boolean containsPiece(int titleId, int piece) {
    return inventory.containsPiece(titleId, piece);
  }

  void receiveHint(Hint hint) {
    if (!isCrashed) {
      agent.onTrackerMessage(hint, cluster.nowMs);
      poll();
    }
  }

  @Override
  void handleReply(Reply reply) {
    if (replyDelayMs == 0) {
      applyReply(reply);
      return;
    }
    cluster.scheduleEvent(
        cluster.nowMs + replyDelayMs,
        () -> {
          applyReply(reply);
          poll();
        });
  }

  private void applyReply(Reply reply) {
    if (isOffline) {
      return;
    }
    if (reply.list() != null) {
      reply
          .list()
          .assignments()
          .forEach(
              assignment -> maxLeadSeconds = Math.max(maxLeadSeconds, assignment.leadSeconds()));
    }
    agent.onReply(reply, cluster.nowMs);
  }

  @Override
  void restartAgent() {
    agent = createAgent(true);
  }

  @Override
  long pollAgent() {
    if (isDescriptorRequested) {
      isDescriptorRequested = false;
      agent.applyDescriptor(
          cluster.directory, List.copyOf(cluster.servers), cluster.origins.size());
    }
    return agent.poll(cluster.nowMs);
  }

  @Override
  public void requestDescriptor() {
    isDescriptorRequested = true;
  }

  private ViewerAgent createAgent(boolean isRestart) {
    ViewerAgent newAgent =
        new ViewerAgent(
            new ViewerSettings(
                UPLOAD_PORT,
                slotCount,
                ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND,
                true,
                copyBytesPerHour),
            new ViewerAgent.Start(incarnation, isRestart, persistedMapVersion, offlineMs),
            cluster.directory,
            inventory,
            this,
            cluster.random,
            cluster.nowMs);
    newAgent.setStartDirect(cluster.isStartDirect);
    newAgent.applyDescriptor(
        cluster.directory, List.copyOf(cluster.servers), cluster.origins.size());
    return newAgent;
  }

  private static boolean isVerified(@Nullable Transfer segment) {
    return segment == null
        || (!getDownload(segment).isCorrupt && isVerified(segment.getPrevious()));
  }

  private static Download getDownload(Transfer transfer) {
    return (Download) requireNonNull(transfer.getAttachment());
  }
}
