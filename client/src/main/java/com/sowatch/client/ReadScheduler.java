package com.sowatch.client;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells the agent where the readers are, and hands them verified bytes. Call it on the event loop.
 */
final class ReadScheduler implements MemoryCache {
  /** The memory for pieces that the disk cannot take. */
  private static final int MAX_UNSTORED_BYTES = 32_000_000;

  private static final int MAX_UNSTORED_PIECE_COUNT = 1_024;

  /** The readers of one piece share its job. One that has waited this long may take it over. */
  private static final int TAKEOVER_INTERVAL_MS = 2_000;

  /**
   * A request that had to wait. Once served, it still stands for its reader's need of the following
   * blocks, until that reader leaves the piece or the piece's job ends.
   */
  record Read(
      Object reader,
      long position,
      long endPosition,
      CompletableFuture<Optional<VerifiedBytes>> result) {
    boolean isWaiting() {
      return !result.isDone();
    }
  }

  private final ViewerAgent agent;
  private final PieceInventory inventory;
  private final Title title;
  private final List<Track> tracks;
  private final RecentPieces unstoredPieces;
  private final BlockCache blocks;
  private final List<Read> reads = new ArrayList<>();

  /** The reads that were waiting at the latest {@link #announceOverdueReads}. */
  private List<Read> checkedReads = List.of();

  private long nextCheckMs = Long.MIN_VALUE;
  private boolean isFollowingReaders;
  private boolean isDiskFailing;

  /** Joins the swarm, and offers the cached pieces, without fetching any. */
  ReadScheduler(ViewerAgent agent, PieceInventory inventory, BlockCache blocks, long nowMs) {
    this.agent = agent;
    this.inventory = inventory;
    this.blocks = blocks;
    title = blocks.getMetadata().getDescriptor().title();
    List<Track> indexedTracks = blocks.getMetadata().getTracks();
    tracks =
        indexedTracks.isEmpty()
            ? List.of(new Track(0, title.getPieceCount(), title.pieceDurationMs()))
            : indexedTracks;
    unstoredPieces =
        new RecentPieces(
            Numbers.clamp(MAX_UNSTORED_BYTES / title.pieceBytes(), 4, MAX_UNSTORED_PIECE_COUNT));
    followReaders(nowMs);
  }

  /** Blocked readers take over again at once. */
  void playByClock(int piece, long nowMs) {
    isFollowingReaders = false;
    agent.play(title, piece, nowMs);
    renewWaits(nowMs);
  }

  /** Completes the read with bytes at its position, or with nothing if its piece is on disk. */
  void requestBytes(Read read, long nowMs) {
    followReaders(nowMs);
    int piece = getPiece(read);
    releaseReads(other -> other.reader().equals(read.reader()) && getPiece(other) != piece, nowMs);
    VerifiedBytes bytes = findBytes(read.position());
    if (bytes != null || inventory.containsPiece(title.id(), piece)) {
      agent.recordRead(read.position(), nowMs);
      read.result().complete(Optional.ofNullable(bytes));
    } else {
      reads.removeIf(
          other -> other.reader().equals(read.reader()) && !other.result().isCancelled());
      reads.add(read);
      announceRead(read, nowMs);
    }
  }

  /** {@code reader} has consumed {@code byteCount} bytes since its previous report. */
  void recordRead(Object reader, long position, int byteCount, long nowMs) {
    followReaders(nowMs);
    releaseReads(
        read -> read.reader().equals(reader) && getPiece(read) != position / title.pieceBytes(),
        nowMs);
    agent.recordRead(position, nowMs);
    agent.countReadBytes(position, byteCount);
  }

  /** As {@link #recordRead}, for a reader that has closed. {@code position} may be -1. */
  void recordClose(Object reader, long position, int byteCount, long nowMs) {
    if (isFollowingReaders && position >= 0) {
      agent.recordClose(position, nowMs);
      agent.countReadBytes(position, byteCount);
    }
    releaseReads(read -> read.reader().equals(reader), nowMs);
  }

  /** It does not call the agent. */
  void serveReads(int piece) {
    for (Read read : reads) {
      VerifiedBytes bytes =
          read.isWaiting() && getPiece(read) == piece ? findBytes(read.position()) : null;
      if (bytes != null) {
        read.result().complete(Optional.of(bytes));
      }
    }
  }

  /** The piece's job may have begun while only whole pieces could be verified. */
  void onHashesChanged(int piece, long nowMs) {
    serveReads(piece);
    if (blocks.findPiece(piece) != null) {
      reads.stream()
          .filter(read -> read.isWaiting() && getPiece(read) == piece)
          .findFirst()
          .ifPresent(read -> announceRead(read, nowMs));
    }
  }

  /** {@code isStored} is false if the disk has failed. */
  void onPieceAccepted(int piece, byte[] bytes, boolean isStored) {
    isDiskFailing = !isStored;
    if (isMemoryNeeded() && isFollowingReaders) {
      unstoredPieces.putPiece(piece, bytes);
    }
    blocks.removePiece(piece);
    var result = Optional.of(new VerifiedBytes((long) piece * title.pieceBytes(), bytes));
    reads.stream()
        .filter(read -> getPiece(read) == piece)
        .forEach(read -> read.result().complete(result));
  }

  /**
   * Tells the agent of the readers whose jobs have ended before their bytes. Returns whether there
   * was one.
   */
  boolean renewWaits(long nowMs) {
    reads.removeIf(read -> !read.isWaiting() && !agent.isAwaited(getPiece(read)));
    boolean hasRenewed = false;
    for (Read read : reads) {
      if (read.isWaiting() && !agent.isAwaited(getPiece(read))) {
        followReaders(nowMs);
        announceRead(read, nowMs);
        hasRenewed = true;
      }
    }
    return hasRenewed;
  }

  /**
   * Gives each shared piece's job to its longest-waiting read, which a later reader may have left
   * behind. Returns when to call it again.
   */
  long announceOverdueReads(long nowMs) {
    if (nowMs >= nextCheckMs) {
      nextCheckMs = nowMs + TAKEOVER_INTERVAL_MS;
      Set<Integer> pieces = new HashSet<>();
      for (Read read : checkedReads) {
        int piece = getPiece(read);
        if (isFollowingReaders
            && read.isWaiting()
            && pieces.add(piece)
            && reads.stream().filter(other -> getPiece(other) == piece).count() > 1) {
          announceRead(read, nowMs);
        }
      }
      checkedReads = reads.stream().filter(Read::isWaiting).toList();
    }
    return reads.size() > 1 ? nextCheckMs : Long.MAX_VALUE;
  }

  /** Call after a request has been cancelled. */
  void removeFailedReads(long nowMs) {
    releaseReads(read -> read.result().isCompletedExceptionally(), nowMs);
  }

  void failReads(int piece, IOException failure, long nowMs) {
    reads.stream()
        .filter(read -> getPiece(read) == piece)
        .forEach(read -> read.result().completeExceptionally(failure));
    removeFailedReads(nowMs);
  }

  void failWaiters(long nowMs) {
    completeWaitersExceptionally();
    removeFailedReads(nowMs);
  }

  /** Fails the waiting readers, and stops fetching. */
  void close(long nowMs) {
    completeWaitersExceptionally();
    agent.stop(nowMs);
  }

  @Override
  public boolean containsPiece(int piece) {
    PartialPiece partial = blocks.findPiece(piece);
    return unstoredPieces.containsPiece(piece) || (partial != null && partial.isComplete());
  }

  @Override
  public boolean canVerifyBlocks(int piece) {
    return blocks.canVerifyBlocks(piece);
  }

  @Override
  public int findMissingBlock(int piece, int offset) {
    PartialPiece partial = blocks.findPiece(piece);
    return partial == null
        ? MemoryCache.super.findMissingBlock(piece, offset)
        : partial.findMissingBlock(offset);
  }

  @Override
  public int findVerifiedBlock(int piece, int offset) {
    PartialPiece partial = blocks.findPiece(piece);
    return partial == null ? Integer.MAX_VALUE : partial.findVerifiedBlock(offset);
  }

  @Override
  public boolean isLocatingFile() {
    return blocks.getMetadata().isFetchingIndex();
  }

  @Override
  public List<Integer> listPartialPieces() {
    return blocks.listPieces(partial -> partial.countVerifiedBlocks() > 0 && !partial.isComplete());
  }

  @Override
  public int getCapacity() {
    return isMemoryNeeded() ? unstoredPieces.getCapacity() : 0;
  }

  /** A cache that is too small for its readers stores pieces, but evicts them before their turn. */
  private boolean isMemoryNeeded() {
    return isDiskFailing || !inventory.canPinNextPieces();
  }

  private void followReaders(long nowMs) {
    if (!isFollowingReaders) {
      isFollowingReaders = true;
      agent.followReaders(title, tracks, this, nowMs);
    }
  }

  private void completeWaitersExceptionally() {
    reads.forEach(read -> read.result().completeExceptionally(new ClosedChannelException()));
  }

  private void announceRead(Read read, long nowMs) {
    blocks.requestHashes(getPiece(read));
    agent.awaitBytes(read.position(), read.endPosition(), nowMs);
  }

  /** Removes reads, and tells the agent of each piece that no reader needs any longer. */
  private void releaseReads(Predicate<Read> filter, long nowMs) {
    for (Read read : reads.stream().filter(filter).toList()) {
      reads.remove(read);
      int piece = getPiece(read);
      if (!isFollowingReaders || reads.stream().anyMatch(other -> getPiece(other) == piece)) {
        continue;
      }
      if (read.result().isCompletedExceptionally()) {
        agent.abandonPiece(piece, nowMs);
      } else {
        agent.releasePiece(piece, nowMs);
      }
    }
  }

  private @Nullable VerifiedBytes findBytes(long position) {
    int piece = (int) (position / title.pieceBytes());
    byte[] bytes = unstoredPieces.findPiece(piece);
    return bytes == null
        ? blocks.findBytes(position)
        : new VerifiedBytes((long) piece * title.pieceBytes(), bytes);
  }

  private int getPiece(Read read) {
    return (int) (read.position() / title.pieceBytes());
  }
}
