package com.sowatch.core.runtime;

/** Receives the metrics of one {@link ShardRuntime}, on its thread. */
public interface RuntimeObserver {
  RuntimeObserver NONE = new RuntimeObserver() {};

  /** The thread had work for {@code durationMs}, running or not. */
  default void onBusy(int durationMs) {}

  /** A datagram was discarded, because the thread did not reach it in time. */
  default void onDatagramDiscarded() {}

  /** A batch's replies were sent, {@code latencyMs} after the first was decided. */
  default void onRepliesSent(int replyCount, long latencyMs) {}

  /** A batch committed too late, or its leadership ended first. */
  default void onRepliesDiscarded(int replyCount) {}
}
