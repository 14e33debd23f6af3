package com.sowatch.core.runtime;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;

/**
 * The exchanges whose replies wait for a commit. While commits are slow, clients repeat each list
 * request before its reply can arrive, and ranking the copies would slow the commits further. It
 * may forget an exchange, whose copy is then answered too.
 */
final class PendingExchanges {
  private static final int SLOT_COUNT = 1 << 12;

  // By a hash of the exchange: that hash, and the number of the batch with its reply.
  private final long[] hashes = new long[SLOT_COUNT];
  private final long[] batchNumbers = new long[SLOT_COUNT];
  private long openBatchNumber = 1;
  private long committedBatchNumber;

  boolean containsExchange(long peerId, Exchange exchange) {
    long hash = computeHash(peerId, exchange);
    int index = (int) hash & (SLOT_COUNT - 1);
    return hashes[index] == hash && batchNumbers[index] > committedBatchNumber;
  }

  void addExchange(long peerId, Exchange exchange) {
    long hash = computeHash(peerId, exchange);
    int index = (int) hash & (SLOT_COUNT - 1);
    hashes[index] = hash;
    batchNumbers[index] = openBatchNumber;
  }

  void onBatchProposed() {
    openBatchNumber++;
  }

  void onBatchCommitted() {
    committedBatchNumber++;
  }

  private static long computeHash(long peerId, Exchange exchange) {
    long incarnationHash = Hashing.mixBits(Hashing.mixBits(peerId) + exchange.incarnation());
    return Hashing.mixBits(incarnationHash + exchange.sequence());
  }
}
