package com.sowatch.tracker.map;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes other publishers wait for one that has lost a race, since frequent small versions would
 * otherwise starve a large one. It is advisory: no commit depends on it. One for each publication.
 */
final class PublicationLease implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PublicationLease.class);
  private static final String KEY = "maps/publisher";
  private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final MapCluster cluster;
  private final String holderId = UUID.randomUUID().toString();
  private boolean mayBeHeld;

  PublicationLease(MapCluster cluster) {
    this.cluster = cluster;
  }

  /** Waits until no other publisher holds the lease, and takes it from one that has timed out. */
  void awaitRelease() throws IOException, InterruptedException {
    String awaitedId = null;
    long deadlineNs = 0;
    for (String id = readHolderId(); id != null && !id.equals(holderId); id = readHolderId()) {
      if (!id.equals(awaitedId)) {
        awaitedId = id;
        deadlineNs = System.nanoTime() + HOLDER_TIMEOUT.toNanos();
      } else if (System.nanoTime() - deadlineNs > 0) {
        replaceHolder(id, null);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void acquireLease() throws IOException, InterruptedException {
    mayBeHeld = true;
    while (!holderId.equals(readHolderId())) {
      awaitRelease();
      replaceHolder(null, holderId);
    }
  }

  private @Nullable String readHolderId() {
    return cluster.readLocalValues(KEY).get(KEY);
  }

  private void replaceHolder(@Nullable String oldId, @Nullable String newId) throws IOException {
    cluster.runTransaction(table -> {
      if (Objects.equals(table.getValue(KEY), oldId)) {
        table.putValue(KEY, newId);
      }
      return this;
    });
  }

  @Override
  public void close() {
    try {
      if (mayBeHeld) {
        replaceHolder(holderId, null);
      }
    } catch (IOException e) {
      LOG.debug("The publication lease is left to time out: {}", e.toString());
    }
  }
}
