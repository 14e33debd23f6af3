package com.sowatch.client;

import com.sowatch.client.logic.BufferPolicy;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps any number of concurrent readers onto the agent's one playback position. The agent follows
 * the reader that has waited longest, so overlapping readers never cancel a piece that another one
 * needs now. Prefetching ends a bounded time past the last read. Call it on the event loop.
 */
final class ReadScheduler {

  private record Waiter(int piece, CompletableFuture<Optional<byte[]>> result) {}

  private final ViewerAgent agent;
  private final PieceInventory inventory;
  private final Title title;
  private final int readAheadPieceCount;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable Waiter followed;
  private boolean isPlaying;

  ReadScheduler(ViewerAgent agent, PieceInventory inventory, Title title, int cachePieceCount) {
    this.agent = agent;
    this.inventory = inventory;
    this.title = title;
    readAheadPieceCount =
        Math.min(
            Numbers.ceilDiv(BufferPolicy.FULL_BUFFER_MS, title.pieceDurationMs()),
            cachePieceCount / 2);
  }

  /** Joins the swarm, and offers the cached pieces, without fetching any. */
  void joinSwarm(long nowMs) {
    playByClock(0, nowMs);
    agent.followReader(0, 0, nowMs);
  }

  void playByClock(int piece, long nowMs) {
    isPlaying = true;
    agent.play(title, piece, nowMs);
    followed = null;
  }

  /** Completes {@code result} with the bytes once fetched, or with nothing if they are cached. */
  void requestPiece(int piece, CompletableFuture<Optional<byte[]>> result, long nowMs) {
    if (!inventory.containsPiece(title.id(), piece)) {
      waiters.add(new Waiter(piece, result));
      return;
    }
    if (waiters.isEmpty()) {
      followPiece(piece, nowMs);
    }
    result.complete(Optional.empty());
  }

  void onPieceAccepted(int piece, byte[] bytes) {
    for (Waiter waiter : waiters) {
      if (waiter.piece() == piece) {
        waiter.result().complete(Optional.of(bytes));
      }
    }
  }

  /** Fails the waiting readers, and stops fetching until the next request. */
  void stop(Throwable cause, long nowMs) {
    waiters.forEach(waiter -> waiter.result().completeExceptionally(cause));
    isPlaying = false;
    agent.stop(nowMs);
  }

  /** Call before each poll of the agent. */
  void followOldestWaiter(long nowMs) {
    waiters.removeIf(waiter -> waiter.result().isDone());
    Waiter oldest = waiters.isEmpty() ? null : waiters.get(0);
    if (oldest != null && !oldest.equals(followed)) {
      followPiece(oldest.piece(), nowMs);
    } else if (oldest == null && followed != null && followed.result().isCancelled()) {
      // The reader gave up, so its piece must not be retried forever.
      joinSwarm(nowMs);
    }
    followed = oldest;
  }

  private void followPiece(int piece, long nowMs) {
    if (!isPlaying) {
      playByClock(piece, nowMs);
    }
    agent.followReader(piece, piece + 1 + readAheadPieceCount, nowMs);
  }
}
