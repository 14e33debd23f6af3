package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.StateMachine;
import com.sowatch.replication.storage.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Decides when a replica takes a snapshot, writes it, and checks it before it is sent. */
final class Snapshots {
  /** Charged for each entry, so that empty entries are compacted too. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Snapshots add at most a quarter to the writes, and replay is bounded by the state's size. */
  private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

  /** A snapshot is offered to a dead follower several times a second. */
  private static final long VERIFICATION_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final HostContext host;
  private final JraftNode node;
  private final SnapshotStore store;
  private final Quarantine quarantine;
  private volatile long lastSnapshotBytes;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private long remainingBytes;
  private long verifiedIndex;
  private long verifiedAtNanos;

  Snapshots(HostContext host, JraftNode node, SnapshotStore store, Quarantine quarantine) {
    this.host = host;
    this.node = node;
    this.store = store;
    this.quarantine = quarantine;
    this.remainingBytes = drawInterval();
  }

  /** Counts an applied entry, on the apply thread. */
  void countEntry(int sizeBytes) {
    bytesSinceSnapshot.addAndGet(sizeBytes);
    remainingBytes -= sizeBytes + ENTRY_OVERHEAD_BYTES;
    if (remainingBytes <= 0) {
      remainingBytes = drawInterval();
      // JRaft ignores the request while it is busy with another snapshot.
      host.workers().execute(() -> node.getNode().snapshot(null));
    }
  }

  /**
   * Takes a snapshot if a replica whose log ends at {@code lastIndex} would otherwise receive more
   * bytes of entries than a snapshot has. Waits for up to {@code timeout}, and ignores a failure.
   */
  void compactForReplica(long lastIndex, Duration timeout) throws InterruptedException {
    if (lastIndex < node.getSnapshotIndex() && bytesSinceSnapshot.get() > lastSnapshotBytes) {
      var completion = new CountDownLatch(1);
      node.getNode().snapshot(_ -> completion.countDown());
      var _ = completion.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  void saveInBackground(SnapshotWriter writer, StateMachine.Snapshot snapshot, Closure done) {
    bytesSinceSnapshot.set(0);
    Runnable save =
        () -> {
          try {
            lastSnapshotBytes = store.writeSnapshot(writer, snapshot);
            done.run(Status.OK());
          } catch (IOException | RuntimeException | Error e) {
            quarantine.enter("cannot write a snapshot to " + writer.getPath(), e);
            done.run(new Status(RaftError.EIO, "quarantined"));
          }
        };
    host.snapshotWriter().execute(save);
  }

  InputStream openContent(SnapshotReader reader) throws IOException {
    return store.openContent(reader);
  }

  synchronized void verifyBeforeSending(SnapshotMeta meta) {
    long nowNanos = System.nanoTime();
    if (meta.getLastIncludedIndex() == verifiedIndex
        && nowNanos - verifiedAtNanos < VERIFICATION_INTERVAL_NANOS) {
      return;
    }
    try {
      store.verifySnapshot(meta);
    } catch (IOException e) {
      // A replicator that has stopped no longer keeps its snapshot from being deleted.
      if (store.isLatestSnapshot(meta)) {
        quarantine.enter("cannot read the snapshot", e);
      }
      throw new ReplicationException("cannot read the snapshot", e);
    }
    verifiedIndex = meta.getLastIncludedIndex();
    verifiedAtNanos = nowNanos;
  }

  /** Random, so that neither the groups of a node nor the replicas of a group stay in step. */
  private long drawInterval() {
    long meanBytes =
        Math.max(
            host.settings().snapshotThresholdBytes(),
            LOG_BYTES_PER_SNAPSHOT_BYTE * lastSnapshotBytes);
    return (long) (meanBytes * ThreadLocalRandom.current().nextDouble(0.75, 1.25));
  }
}
