package com.sowatch.client;

import com.sowatch.client.logic.DirectSource;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.TransferEnvironment;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.runtime.AgentDriver;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The open title's state on the event loop: its readers and its verified blocks. It fetches the
 * manifest once that delays no reader, and caches the pieces that were complete before.
 */
final class Playback implements BlockCache.Host {
  /** A link without a transfer for this long is idle, and not between a player's requests. */
  private static final int IDLE_INTERVAL_MS = 400;

  /** Until the manifest is there, the viewer uploads nothing and depends on servers for hashes. */
  private static final int MAX_MANIFEST_DELAY_MS = 30_000;

  /**
   * With its manifest, a title with origins plays on without Sowatch, so it does not wait for a
   * read.
   */
  private static final int MAX_ORIGIN_MANIFEST_DELAY_MS = 8_000;

  private static final int MAX_UNCACHED_PIECE_COUNT = 4;

  final OpenTitle title;
  final BlockCache blocks;
  final ReadScheduler reads;
  private final TitleMetadata metadata;
  private final ViewerAgent agent;
  private final AgentDriver driver;
  private final EventLoop eventLoop;
  private final PieceTransfers transfers;
  private final CacheWriter cacheWriter;
  private final PieceInventory inventory;
  private final IntConsumer acceptanceListener;
  private final Set<Integer> storingPieces = new HashSet<>();
  private final long startMs;
  private final long initialTransferCount;
  private boolean isClosed;

  /** {@code acceptanceListener} gets the pieces that were completed by cancelled transfers. */
  Playback(
      OpenTitle title,
      ViewerAgent agent,
      AgentDriver driver,
      EventLoop eventLoop,
      PieceTransfers transfers,
      CacheWriter cacheWriter,
      PieceInventory inventory,
      IntConsumer acceptanceListener,
      long nowMs) {
    this.title = title;
    this.agent = agent;
    this.driver = driver;
    this.eventLoop = eventLoop;
    this.transfers = transfers;
    this.cacheWriter = cacheWriter;
    this.inventory = inventory;
    this.acceptanceListener = acceptanceListener;
    metadata = title.getMetadata();
    startMs = nowMs;
    initialTransferCount = transfers.getStartedCount();
    blocks = new BlockCache(metadata, eventLoop, this);
    reads = new ReadScheduler(agent, inventory, blocks, nowMs);
    if (metadata.findManifest() == null) {
      metadata.addManifestListener(() -> driver.postEvent(ignored -> onManifestLoaded()));
      checkManifestNeed(initialTransferCount, nowMs);
    }
  }

  @Override
  public boolean isTransferring(int piece) {
    return transfers.isTransferring(piece);
  }

  @Override
  public int findWithheldOffset(int piece, int offset) {
    return transfers.findWithheldOffset(piece, offset);
  }

  @Override
  public void onHashesChanged(int piece) {
    driver.postEvent(nowMs -> {
      if (!isClosed) {
        transfers.checkTransfers();
        reads.onHashesChanged(piece, nowMs);
      }
    });
  }

  /** Returns when to poll next at the latest. */
  long pollAgent(long nowMs) {
    reads.renewWaits(nowMs);
    long checkMs = reads.announceOverdueReads(nowMs);
    long nextMs = agent.poll(nowMs);
    storeCompletePieces();
    return Math.min(checkMs, reads.renewWaits(nowMs) ? agent.poll(nowMs) : nextMs);
  }

  /** Caches the complete pieces that no transfer will: those of cancelled ones, and early ones. */
  private void storeCompletePieces() {
    Manifest manifest = metadata.findManifest();
    if (manifest == null) {
      return;
    }
    for (int piece : blocks.listPieces(PartialPiece::isComplete)) {
      if (!isTransferring(piece) && storingPieces.add(piece)) {
        var id = new PieceId(title.getTitle().id(), piece);
        PartialPiece complete = Objects.requireNonNull(blocks.findPiece(piece));
        byte[] bytes = complete.joinAllBlocks();
        var unused =
            cacheWriter
                .verifyAndStore(id, manifest, bytes)
                .thenAccept(result ->
                    driver.postEvent(
                        ignored -> finishStore(id, bytes, complete.isAccepted, result)));
      }
    }
  }

  /** The agent has accepted the piece that {@code transfer} has completed. */
  void recordAcceptance(Transfer transfer) {
    PieceTransfers.Fetch fetch = PieceTransfers.getFetch(transfer);
    PartialPiece complete = blocks.findPiece(transfer.getPiece());
    if (complete != null) {
      complete.isAccepted = true;
    }
    CacheWriter.Result result = fetch.storeResult;
    if (result != null) {
      reads.onPieceAccepted(transfer.getPiece(), fetch.getVerifiedBytes(), result.isStored());
      awaitLateStore(new PieceId(title.getTitle().id(), transfer.getPiece()), result);
    }
  }

  /** Blames an origin only for bytes that are certainly its own. */
  void recordVerification(Transfer transfer, boolean isVerified, long nowMs) {
    TransferEnvironment.CorruptBlock corrupt = PieceTransfers.getFetch(transfer).corruptBlock;
    Transfer supplier = corrupt == null ? transfer : corrupt.supplier();
    if (supplier.getSource() instanceof DirectSource.Origin origin
        && (isVerified || corrupt != null || transfer.getPrevious() == null)) {
      metadata.origins.recordVerification(origin.index(), transfer.getPiece(), isVerified);
      failUnobtainableReads(transfer, nowMs);
    }
  }

  /**
   * Peers have had the piece's deadline to supply it, so its readers need not wait for their
   * timeout.
   */
  void failUnobtainableReads(Transfer ended, long nowMs) {
    int piece = ended.getPiece();
    if (!ended.isCopy()
        && metadata.origins.isPieceUnobtainable(piece, nowMs)
        && !transfers.isPeerTransferring(piece)) {
      reads.failReads(piece, new IOException("no source has the published bytes"), nowMs);
    }
  }

  void close(long nowMs) {
    isClosed = true;
    reads.close(nowMs);
  }

  private void finishStore(
      PieceId id, byte[] bytes, boolean wasAccepted, CacheWriter.Result result) {
    storingPieces.remove(id.piece());
    blocks.removePiece(id.piece());
    cacheWriter.applyResult(result);
    if (!isClosed && result.isVerified()) {
      if (!wasAccepted) {
        agent.countPiece();
        acceptanceListener.accept(id.piece());
      }
      reads.onPieceAccepted(id.piece(), bytes, result.isStored());
      if (result.isStored()) {
        inventory.addPieces(id.titleId(), id.piece(), id.piece() + 1);
      }
      awaitLateStore(id, result);
    }
    cacheWriter.endStore(id);
  }

  /** A write that has timed out still caches its piece, if it ends while the title is open. */
  private void awaitLateStore(PieceId id, CacheWriter.Result result) {
    if (result.lateResult() != null) {
      cacheWriter.extendStore(id);
      var unused =
          result
              .lateResult()
              .thenAccept(late -> driver.postEvent(ignored -> finishLateStore(id, late)));
    }
  }

  private void finishLateStore(PieceId id, CacheWriter.Result result) {
    cacheWriter.applyResult(result);
    if (!isClosed && result.isStored()) {
      inventory.addPieces(id.titleId(), id.piece(), id.piece() + 1);
    }
    cacheWriter.endStore(id);
  }

  private void onManifestLoaded() {
    if (!isClosed) {
      transfers.checkTransfers();
    }
  }

  private void checkManifestNeed(long previousTransferCount, long nowMs) {
    long transferCount = transfers.getStartedCount();
    boolean isIdle = transfers.isIdle() && transferCount == previousTransferCount;
    boolean hasOrigins = metadata.getDescriptor().origins() != null;
    if ((isIdle
            && (transferCount > initialTransferCount
                || (hasOrigins && nowMs - startMs >= 2 * IDLE_INTERVAL_MS)))
        || nowMs - startMs >= (hasOrigins ? MAX_ORIGIN_MANIFEST_DELAY_MS : MAX_MANIFEST_DELAY_MS)
        || blocks.listPieces(PartialPiece::isComplete).size() >= MAX_UNCACHED_PIECE_COUNT) {
      metadata.requestManifest();
    } else if (!isClosed) {
      // A transfer that is running now must not count as idle time.
      long idleCount = transfers.isIdle() ? transferCount : -1;
      var unused =
          eventLoop.schedule(
              () -> driver.postEvent(laterMs -> checkManifestNeed(idleCount, laterMs)),
              IDLE_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }
}
