package com.sowatch.js.browser;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Title;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the agent which bytes the player's requests are waiting for. */
final class BlockedReaders {
  private record Read(long position, long endPosition, boolean isStarved) {}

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

  void awaitBytes(int readerId, long position, long endPosition, boolean isStarved, long nowMs) {
    Read previous = readsByReaderId.get(readerId);
    var read = new Read(position, endPosition, isStarved);
    if (previous != null && getPiece(previous) != getPiece(read)) {
      releaseReader(readerId, false, nowMs);
    }
    readsByReaderId.put(readerId, read);
    agent.awaitSegmentBytes(position, endPosition, isStarved, nowMs);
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

  /**
   * Announces the reads whose jobs have ended before their bytes. Returns whether there was one.
   */
  boolean renewWaits(long nowMs) {
    boolean hasRenewed = false;
    for (Read read : readsByReaderId.values()) {
      if (!agent.isAwaited(getPiece(read)) && !isAvailable(read)) {
        agent.awaitSegmentBytes(read.position, read.endPosition, read.isStarved, nowMs);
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
