package com.sowatch.core.runtime;

import com.sowatch.core.shard.Shard;

/** A query of a leading shard. It runs on the serving thread, so it must be short. */
@FunctionalInterface
public interface ShardFunction<T> {
  T apply(Shard shard, long nowMs);
}
