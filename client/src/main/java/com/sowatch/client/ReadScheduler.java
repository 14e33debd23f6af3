package com.sowatch.client;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the agent where the readers are, and hands them their pieces. Call it on the event loop.
 */
final class ReadScheduler implements MemoryCache {
  /** The memory for pieces that the disk cannot take. */
  private static final int MAX_UNSTORED_BYTES = 32_000_000;

  private static final int MAX_UNSTORED_PIECE_COUNT = 1_024;

  private record Waiter(int piece, long position, CompletableFuture<Optional<byte[]>> result) {}

  private final ViewerAgent agent;
  private final PieceInventory inventory;
  private final Title title;
  private final List<Track> tracks;
  private final RecentPieces unstoredPieces;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean isFollowingReaders;
  private boolean isDiskFailing;

  /** Joins the swarm, and offers the cached pieces, without fetching any. */
  ReadScheduler(
      ViewerAgent agent, PieceInventory inventory, Title title, List<Track> tracks, long nowMs) {
    this.agent = agent;
    this.inventory = inventory;
    this.title = title;
    this.tracks = tracks;
    unstoredPieces =
        new RecentPieces(
            Numbers.clamp(MAX_UNSTORED_BYTES / title.pieceBytes(), 4, MAX_UNSTORED_PIECE_COUNT));
    followReaders(nowMs);
  }

  /** Blocked readers take over again at once. */
  void playByClock(int piece, long nowMs) {
    isFollowingReaders = false;
    agent.play(title, piece, nowMs);
    for (Waiter waiter : waiters) {
      followReaders(nowMs);
      agent.awaitPiece(waiter.position(), nowMs);
    }
  }

  /**
   * Completes {@code result} with the piece at {@code position}, or with nothing if it is on disk.
   */
  void requestPiece(long position, CompletableFuture<Optional<byte[]>> result, long nowMs) {
    followReaders(nowMs);
    int piece = (int) (position / title.pieceBytes());
    byte[] bytes = unstoredPieces.findPiece(piece);
    if (bytes != null || inventory.containsPiece(title.id(), piece)) {
      agent.recordRead(position, nowMs);
      result.complete(Optional.ofNullable(bytes));
    } else {
      waiters.add(new Waiter(piece, position, result));
      agent.awaitPiece(position, nowMs);
    }
  }

  void recordRead(long position, boolean isClosing, long nowMs) {
    if (!isClosing) {
      followReaders(nowMs);
      agent.recordRead(position, nowMs);
    } else if (isFollowingReaders) {
      agent.recordClose(position, nowMs);
    }
  }

  void onPieceAccepted(int piece, byte[] bytes, boolean isStored) {
    isDiskFailing = !isStored;
    if (isMemoryNeeded() && isFollowingReaders) {
      unstoredPieces.putPiece(piece, bytes);
    }
    waiters.removeIf(
        waiter -> waiter.piece() == piece && waiter.result().complete(Optional.of(bytes)));
  }

  /** Call after a request has been cancelled. */
  void removeFinishedWaiters(long nowMs) {
    Set<Integer> abandonedPieces = new HashSet<>();
    waiters.forEach(waiter -> abandonedPieces.add(waiter.piece()));
    waiters.removeIf(waiter -> waiter.result().isDone());
    waiters.forEach(waiter -> abandonedPieces.remove(waiter.piece()));
    abandonedPieces.forEach(piece -> agent.abandonPiece(piece, nowMs));
  }

  void failWaiters(long nowMs) {
    completeWaitersExceptionally();
    removeFinishedWaiters(nowMs);
  }

  /** Fails the waiting readers, and stops fetching. */
  void close(long nowMs) {
    completeWaitersExceptionally();
    agent.stop(nowMs);
  }

  @Override
  public boolean containsPiece(int piece) {
    return unstoredPieces.containsPiece(piece);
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
    waiters.forEach(waiter -> waiter.result().completeExceptionally(new ClosedChannelException()));
  }
}
