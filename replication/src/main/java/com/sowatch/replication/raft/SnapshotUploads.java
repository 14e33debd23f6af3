package com.sowatch.replication.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When a chunk was last requested of each snapshot that this host has offered. Thread-safe. */
public final class SnapshotUploads {
  private final Map<Long, Long> requestNanosByReaderId = new ConcurrentHashMap<>();

  /** Returns the id of the reader that {@code uri} names, as in {@code remote://HOST:PORT/ID}. */
  long addUpload(String uri) {
    long readerId = Long.parseLong(uri.substring(uri.lastIndexOf('/') + 1));
    requestNanosByReaderId.put(readerId, System.nanoTime());
    return readerId;
  }

  void removeUpload(long readerId) {
    requestNanosByReaderId.remove(readerId);
  }

  void recordRequest(long readerId) {
    requestNanosByReaderId.replace(readerId, System.nanoTime());
  }

  /** Returns {@link Long#MAX_VALUE} for a removed upload. */
  long getIdleNanos(long readerId) {
    Long requestNanos = requestNanosByReaderId.get(readerId);
    return requestNanos == null ? Long.MAX_VALUE : System.nanoTime() - requestNanos;
  }
}
