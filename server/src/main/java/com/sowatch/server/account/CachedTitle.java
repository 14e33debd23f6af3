package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LocationCache} knows of one title, and when it may ask the trackers again.
 *
 * @param pollNumber of the catalogue's latest poll when a tracker last named {@code version}
 */
record CachedTitle(
    CatalogueEntry entry,
    TitleServers servers,
    long version,
    long pollNumber,
    @Nullable TreeRoot tree,
    @Nullable TitleOrigins origins,
    AtomicLong nextQueryMs) {
  /**
   * The mean interval between queries for one title. A query runs on the serving thread of the
   * title's shard, so a crowd's further viewers get the latest answer for another viewer.
   */
  private static final int QUERY_INTERVAL_MS = 5;

  /** Below the mean rate, a burst of this many queries passes. */
  private static final int MAX_QUERY_BURST = 20;

  boolean tryAcquireQuery(long nowMs) {
    long earliestMs = nowMs - (MAX_QUERY_BURST - 1) * QUERY_INTERVAL_MS;
    long dueMs = nextQueryMs.get();
    return dueMs <= nowMs
        && nextQueryMs.compareAndSet(dueMs, Math.max(dueMs, earliestMs) + QUERY_INTERVAL_MS);
  }
}
