package com.sowatch.client;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Verified pieces of one title in memory; the least recently used is evicted. Thread-safe. */
final class RecentPieces {
  private final int capacity;
  private final Map<Integer, byte[]> pieces = new LinkedHashMap<>(16, 0.75f, true);

  RecentPieces(int capacity) {
    this.capacity = capacity;
  }

  int getCapacity() {
    return capacity;
  }

  synchronized boolean containsPiece(int piece) {
    return pieces.containsKey(piece);
  }

  synchronized byte @Nullable [] findPiece(int piece) {
    return pieces.get(piece);
  }

  synchronized void putPiece(int piece, byte[] bytes) {
    pieces.put(piece, bytes);
    if (pieces.size() > capacity) {
      pieces.remove(pieces.keySet().iterator().next());
    }
  }
}
