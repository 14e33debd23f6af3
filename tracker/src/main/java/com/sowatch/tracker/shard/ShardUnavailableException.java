package com.sowatch.tracker.shard;

/** This node does not lead the shard, or its serving thread has too many calls waiting. */
public final class ShardUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ShardUnavailableException(String message) {
    super(message);
  }
}
