package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.http.HttpError;
import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Publishes versions from any tracker. A candidate's delta is stored on a majority of the trackers,
 * and then committed by a compare-and-set of one small value in the control group. Maps never enter
 * a Raft log, so their size cannot delay its heartbeats.
 */
final class MapPublisher {
  static final String HEAD_KEY = "maps/head";

  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Computes the sources of the next version. It is called again after a lost race. */
  @FunctionalInterface
  interface Change {
    MapSources applyChange(MapVersion base) throws IOException;
  }

  private final MapStore store;
  private final MapReplica replica;
  private final MapCluster cluster;
  private final ReplicaClient peerClient;
  private final Executor executor;
  private final SecureRandom random = new SecureRandom();
  private final Lock publishLock = new ReentrantLock(true);

  MapPublisher(
      MapStore store,
      MapReplica replica,
      MapCluster cluster,
      ReplicaClient peerClient,
      Executor executor) {
    this.peerClient = peerClient;
    this.store = store;
    this.replica = replica;
    this.cluster = cluster;
    this.executor = executor;
  }

  /** Returns a version at least as new as any that was committed before the call. */
  MapVersion readLatestVersion() throws IOException, InterruptedException {
    return replica.awaitHead(cluster.readLatestValue(HEAD_KEY));
  }

  /** Returns the version that the request {@code requestId} has already published, if any. */
  @Nullable VersionInfo findResult(long requestId) {
    return store.listVersions().stream()
        .filter(info -> info.requestId() == requestId)
        .findAny()
        .orElse(null);
  }

  VersionInfo publishVersion(long requestId, String description, Change change)
      throws IOException, InterruptedException {
    publishLock.lockInterruptibly();
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        String head = cluster.readLatestValue(HEAD_KEY);
        MapVersion base = replica.awaitHead(head);
        VersionInfo result = findResult(requestId);
        if (result != null) {
          return result;
        }
        VersionInfo info =
            new VersionInfo(
                base.getVersion() + 1,
                random.nextLong(),
                base.info().id(),
                requestId,
                System.currentTimeMillis(),
                description);
        if (proposeVersion(
            head, info, base.getContent(), base.deriveContent(change.applyChange(base)))) {
          return info;
        }
      }
      throw new HttpError(409, "concurrent updates took each version number; try again");
    } finally {
      publishLock.unlock();
    }
  }

  /**
   * Publishes a snapshot as {@code version}, without needing the committed one. This recovers from
   * the loss of every copy of it, or from a backup that is older than the versions viewers have
   * seen.
   */
  VersionInfo publishSnapshot(long version, long requestId, String description, MapSources sources)
      throws IOException, InterruptedException {
    String head = cluster.readLatestValue(HEAD_KEY);
    long currentVersion =
        Math.max(VersionInfo.parseVersion(head), replica.getActive().getVersion());
    VersionInfo info =
        new VersionInfo(
            version, random.nextLong(), 0, requestId, System.currentTimeMillis(), description);
    if (version <= currentVersion
        || !proposeVersion(head, info, null, MapVersion.EMPTY.deriveContent(sources))) {
      throw new HttpError(409, "version " + version + " is not above the current map version");
    }
    return info;
  }

  /** Returns false if another version was committed first. */
  private boolean proposeVersion(
      @Nullable String head, VersionInfo info, @Nullable MapContent base, MapContent content)
      throws IOException, InterruptedException {
    try {
      stageOnMajority(info, base, content);
    } catch (IOException e) {
      if (!Objects.equals(head, cluster.readLatestValue(HEAD_KEY))) {
        return false;
      }
      throw e;
    }
    try {
      boolean isCommitted = cluster.compareAndSet(HEAD_KEY, head, info.formatTag());
      if (isCommitted) {
        replica.activateStagedVersion(info.formatTag());
      }
      return isCommitted;
    } catch (IOException e) {
      throw new HttpError(
          503,
          "version %d may or may not be committed; see 'sowatch map history': %s"
              .formatted(info.version(), e.getMessage()));
    }
  }

  private void stageOnMajority(VersionInfo info, @Nullable MapContent base, MapContent content)
      throws IOException, InterruptedException {
    Path path = store.createTemporaryFile();
    try {
      try (OutputStream output = DurableFiles.openSyncedOutput(path)) {
        MapFile.writeVersion(info, base, content, output);
      }
      var file = new MapFile(path, info, base == null);
      var sender = new CandidateSender(peerClient, executor, file, cluster.getPeerUrls());
      // Decoding the delta here too verifies it, and shares unchanged columns with the base.
      replica.stageVersion(file);
      sender.awaitMajority();
    } finally {
      Files.deleteIfExists(path);
    }
  }
}
