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
  MESSENGER
}
