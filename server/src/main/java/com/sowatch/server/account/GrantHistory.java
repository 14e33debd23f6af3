package com.sowatch.server.account;

import com.google.common.hash.BloomFilter;
import com.sowatch.protocol.auth.ContentTag;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest grants of this process, for renewals that have no other proof of one. It has at least
 * {@link #GENERATION_SIZE} of them, in 10 MB. Thread-safe.
 */
final class GrantHistory {
  private static final int GENERATION_SIZE = 2_000_000;
  private static final double FALSE_POSITIVE_RATE = 1e-4;

  private record Grant(long peerId, ContentTag tag) {}

  private final AtomicLong grantCount = new AtomicLong();
  private volatile BloomFilter<Grant> current = createFilter();
  private volatile BloomFilter<Grant> previous = current;

  void recordGrant(long peerId, ContentTag tag) {
    if (current.put(new Grant(peerId, tag))
        && grantCount.incrementAndGet() % GENERATION_SIZE == 0) {
      previous = current;
      current = createFilter();
    }
  }

  boolean containsGrant(long peerId, ContentTag tag) {
    var grant = new Grant(peerId, tag);
    return current.mightContain(grant) || previous.mightContain(grant);
  }

  private static BloomFilter<Grant> createFilter() {
    return BloomFilter.create(
        (grant, sink) ->
            sink.putLong(Objects.requireNonNull(grant).peerId).putLong(grant.tag.value()),
        GENERATION_SIZE,
        FALSE_POSITIVE_RATE);
  }
}
