package com.sowatch.replication.transport;

/** A traffic class. Each has its own connection to a node, so none queues behind another. */
public enum Lane {
  /** Heartbeats, votes and recovery queries. */
  CONTROL,
  /** Log entries. */
  LOG,
  /** Snapshot transfers. */
  SNAPSHOT,
  /** Requests of the {@link com.sowatch.replication.Messenger}. */
  MESSENGER;

  /** Returns whether a request's timeout restarts whenever an earlier request is answered. */
  boolean hasProgressTimeouts() {
    return this == LOG || this == SNAPSHOT;
  }
}
