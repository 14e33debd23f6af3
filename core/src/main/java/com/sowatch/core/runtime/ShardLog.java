package com.sowatch.core.runtime;

import java.util.function.Consumer;

/** A shard's replicated log, as the leader of one term uses it. */
public interface ShardLog {
  /** Returns whether {@link #proposeRecords} may be called yet. */
  default boolean isStarted() {
    return true;
  }

  /**
   * Appends {@code records} without blocking. Proposals commit in order and without a gap.
   *
   * @param callback is told whether they committed, in a later task of the runtime's thread
   */
  void proposeRecords(byte[] records, Consumer<Boolean> callback);

  /** Ends the term, because {@code failure} may have left the leader's state half changed. */
  void stepDown(RuntimeException failure);
}
