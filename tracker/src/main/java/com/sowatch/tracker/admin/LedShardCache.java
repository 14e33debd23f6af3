package com.sowatch.tracker.admin;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches a value that describes the shards that this tracker leads. A change of leadership
 * invalidates it: otherwise a sum over all trackers would count a moved shard twice, or not at all.
 */
final class LedShardCache<T> {
  private final Supplier<List<Integer>> ledShardIds;
  private final Function<List<Integer>, T> loader;
  private final Duration lifetime;
  private final LongSupplier nanoClock;
  private @Nullable Entry<T> entry;

  private record Entry<T>(List<Integer> shardIds, T value, long expiryNs) {}

  LedShardCache(
      Supplier<List<Integer>> ledShardIds,
      Function<List<Integer>, T> loader,
      Duration lifetime,
      LongSupplier nanoClock) {
    this.ledShardIds = ledShardIds;
    this.loader = loader;
    this.lifetime = lifetime;
    this.nanoClock = nanoClock;
  }

  synchronized T getValue() {
    List<Integer> shardIds = ledShardIds.get();
    long nowNs = nanoClock.getAsLong();
    if (entry == null || !entry.shardIds.equals(shardIds) || nowNs - entry.expiryNs >= 0) {
      entry = new Entry<>(shardIds, loader.apply(shardIds), nowNs + lifetime.toNanos());
    }
    return entry.value;
  }
}
