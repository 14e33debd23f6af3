package com.sowatch.lab.history;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.lab.workload.Session;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayList;
import java.util.List;

/**
 * A cache between two processes.
 *
 * @param runs oldest first
 */
public record StoredCache(List<Session.Run> runs, List<RetentionValue> values) {
  public static StoredCache fromInventory(PieceInventory inventory) {
    return new StoredCache(listRuns(inventory, false), inventory.listRetentionValues());
  }

  /** Returns the reported runs, optionally with the pieces before them that await eviction. */
  public static List<Session.Run> listRuns(PieceInventory inventory, boolean includesUnreported) {
    List<Session.Run> cache = new ArrayList<>();
    for (int cachedTitleId : inventory.getTitleIds().reversed()) {
      RangeSet pieces = inventory.getReportedPieces(cachedTitleId);
      for (int range = 0; range < pieces.getRangeCount(); range++) {
        int start = pieces.getStart(range);
        while (includesUnreported
            && start > 0
            && inventory.containsPiece(cachedTitleId, start - 1)) {
          start--;
        }
        cache.add(new Session.Run(cachedTitleId, start, pieces.getEnd(range)));
      }
    }
    return cache;
  }
}
