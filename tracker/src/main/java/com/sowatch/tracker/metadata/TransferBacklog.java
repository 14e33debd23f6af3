package com.sowatch.tracker.metadata;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.net.URI;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the transfers that go on after their file's acknowledgement. Each holds a thread and two
 * descriptors, and no request waits for it, so nothing else bounds them. Thread-safe.
 */
final class TransferBacklog {
  static final int MAX_TRANSFER_COUNT = 128;

  private final Multiset<URI> urls = ConcurrentHashMultiset.create();

  /** Returns whether the tracker at {@code url} is so far behind that it counts as failed. */
  boolean isFull(URI url) {
    return urls.count(url) >= MAX_TRANSFER_COUNT;
  }

  void addTransfer(URI url, CompletableFuture<?> transfer) {
    urls.add(url);
    var _ = transfer.whenComplete((_, _) -> urls.remove(url));
  }
}
