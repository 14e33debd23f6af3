package com.sowatch.js.browser;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells the agent which bytes the player's requests are waiting for. While the player's buffer
 * lasts, a request is left to the prefetches, which can wait for a peer's window.
 */
final class BlockedReaders {
  /** A piece's deadline, and the time to append its segment. */
  private static final int MIN_BUFFER_MS = Timing.PIECE_DEADLINE_MS + 500;

  /** Within a server's lead, so that a long buffer still fills. */
  private static final int MAX_SLACK_MS = Assignment.DEFAULT_LEAD_MS - 500;

  /** With less in its buffer, a playing player gets further slots, from servers if necessary. */
  private static final int STARVED_BUFFER_MS = 1_000;

  private record Read(
      long position, long endPosition, boolean isStarved, boolean isBuffering, long dueMs) {}

  private final ViewerAgent agent;
  private final Title title;
  private final PieceInventory inventory;
  private final MemoryCache memory;
  private final Map<Integer, Read> readsByReaderId = new LinkedHashMap<>();

  BlockedReaders(ViewerAgent agent, Title title, PieceInventory inventory, MemoryCache memory) {
    this.agent = agent;
    this.title = title;
    this.inventory = inventory;
    this.memory = memory;
  }

  /** {@code bufferMs} is -1 while the player is starting or seeking. */
  void awaitBytes(int readerId, long position, long endPosition, int bufferMs, long nowMs) {
    int slackMs = Math.min(bufferMs - MIN_BUFFER_MS, MAX_SLACK_MS);
    boolean isStarved = bufferMs >= 0 && bufferMs < STARVED_BUFFER_MS;
    var read = new Read(position, endPosition, isStarved, slackMs <= 0, nowMs + slackMs);
    Read previous = readsByReaderId.get(readerId);
    if (previous != null && getPiece(previous) != getPiece(read)) {
      releaseReader(readerId, false, nowMs);
    }
    readsByReaderId.put(readerId, read);
    if (slackMs > 0 && !agent.isAwaited(getPiece(read))) {
      agent.recordEarlyRead(position, slackMs, nowMs);
    } else {
      agent.awaitSegmentBytes(position, endPosition, isStarved, read.isBuffering, nowMs);
    }
  }

  /** Returns when a request next stops being left to the prefetches. */
  long findNextDueMs(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (Read read : readsByReaderId.values()) {
      nextMs = read.dueMs > nowMs ? Math.min(nextMs, read.dueMs) : nextMs;
    }
    return nextMs;
  }

  /** The reader needs its piece no longer. If {@code isAbandoned}, it has not got its bytes. */
  void releaseReader(int readerId, boolean isAbandoned, long nowMs) {
    Read read = readsByReaderId.remove(readerId);
    if (read == null
        || readsByReaderId.values().stream().anyMatch(other -> getPiece(other) == getPiece(read))) {
      return;
    }
    if (isAbandoned) {
      agent.abandonPiece(getPiece(read), nowMs);
    } else {
      agent.releasePiece(getPiece(read), nowMs);
    }
  }

  /** Call after a poll. Announces the reads that are due or have no job, and returns if any. */
  boolean renewWaits(long nowMs) {
    boolean hasRenewed = false;
    for (Read read : readsByReaderId.values()) {
      boolean isPrefetched = nowMs < read.dueMs && agent.hasJob(getPiece(read));
      if (!isPrefetched && !agent.isAwaited(getPiece(read)) && !isAvailable(read)) {
        agent.awaitSegmentBytes(
            read.position, read.endPosition, read.isStarved, read.isBuffering, nowMs);
        hasRenewed = true;
      }
    }
    return hasRenewed;
  }

  private boolean isAvailable(Read read) {
    int offset = (int) (read.position % title.pieceBytes());
    return inventory.containsPiece(title.id(), getPiece(read))
        || memory.findMissingBlock(getPiece(read), offset) > offset;
  }

  private int getPiece(Read read) {
    return (int) (read.position / title.pieceBytes());
  }
}
