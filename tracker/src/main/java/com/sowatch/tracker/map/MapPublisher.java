package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.NetworkMap;
import com.sowatch.http.HttpError;
import com.sowatch.replication.storage.DurableFiles;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  /**
   * The first version that was published under today's rules for combining feeds. Combined costs
   * are computed on load, so a change of {@link MapSources#computeEffectiveMaps} needs a new key.
   */
  private static final String COST_RULES_KEY = "maps/cost-rules/2";

  private static final String SEND_FAILURE_KEY = "maps/send-failure";

  /** For each version that skipped numbers, the version before it. */
  private static final String PREDECESSOR_PREFIX = "maps/predecessors/";

  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Long enough for the control group's leadership, and with it following, to move away. */
  private static final Duration STORAGE_PROBLEM_DURATION = Duration.ofSeconds(35);

  private record StorageFailure(String problem, long timeNs) {}

  /** Computes the sources of the next version. It is called again after a lost race. */
  @FunctionalInterface
  interface Change {
    MapSources applyChange(MapVersion base) throws IOException;
  }

  /** Supplies the sources of a snapshot. It is called again after a lost race. */
  @FunctionalInterface
  interface SourceReader {
    MapSources readSources() throws IOException, InterruptedException;
  }

  /** Runs in the transaction that commits {@code info}, and throws to refuse it. */
  @FunctionalInterface
  interface CommitHook {
    void prepareCommit(MapCluster.Table table, VersionInfo info) throws IOException;
  }

  private final MapStore store;
  private final MapReplica replica;
  private final MapCluster cluster;
  private final ReplicaClient peerClient;
  private final Executor executor;
  private final SecureRandom random = new SecureRandom();
  private final Lock publishLock = new ReentrantLock(true);
  private volatile @Nullable StorageFailure storageFailure;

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

  /** Like {@link #readLatestVersion}, but accepts the loss of versions that no tracker offers. */
  MapVersion readLatestSurvivingVersion() throws IOException, InterruptedException {
    String head = cluster.readLatestValue(HEAD_KEY);
    while (head != null && !replica.hasVersion(head)) {
      MapVersion active = replica.getActive();
      if (cluster.getPeerUrls().stream()
          .noneMatch(peer -> peerClient.offersUpdate(peer, active.getVersion()))) {
        return active;
      }
      replica.awaitRequiredVersion(active.getVersion() + 1);
    }
    return replica.awaitHead(head);
  }

  /**
   * Like {@link #readLatestSurvivingVersion}, but with no operator to confirm the loss: it throws
   * unless every peer answers that it has nothing newer.
   */
  MapVersion readRecoverableVersion() throws IOException, InterruptedException {
    long headVersion = VersionInfo.parseVersion(cluster.readLatestValue(HEAD_KEY));
    // Meanwhile a peer that has only staged the head activates it.
    MapVersion version = replica.awaitVersion(headVersion, Duration.ofSeconds(2));
    if (version.getVersion() < headVersion) {
      for (URI peer : cluster.getPeerUrls()) {
        try (InputStream update = peerClient.fetchUpdate(peer, version.getVersion())) {
          if (update != null) {
            throw new IOException("waiting for map version " + headVersion + " from " + peer);
          }
        }
      }
    }
    return version;
  }

  /** Returns whether another release may have served {@code version} with other costs. */
  boolean hasAmbiguousCosts(MapVersion version) throws IOException {
    if (version.sources().getFeeds().isEmpty()) {
      return false;
    }
    String first = cluster.readLocalValues(COST_RULES_KEY).get(COST_RULES_KEY);
    first = first == null ? cluster.readLatestValue(COST_RULES_KEY) : first;
    return first == null || version.getVersion() < Long.parseLong(first);
  }

  /** Publishes the same sources under a new number and tag, once, if their costs are ambiguous. */
  void republishAmbiguousCosts() throws IOException, InterruptedException {
    if (!hasAmbiguousCosts(replica.getActive())
        || cluster.readLatestValue(COST_RULES_KEY) != null) {
      return;
    }
    publishVersion(
        random.nextLong(),
        "costs recomputed after an upgrade",
        MapVersion::sources,
        (table, _) -> {
          if (table.getValue(COST_RULES_KEY) != null) {
            throw new HttpError(409, "another tracker has published the recomputed costs");
          }
        });
  }

  /** Returns the version that the request {@code requestId} has already published, if any. */
  @Nullable VersionInfo findResult(long requestId) {
    return store.listVersions().stream()
        .filter(info -> info.requestId() == requestId)
        .findAny()
        .or(() -> new RequestResults(cluster).findResult(requestId))
        .orElse(null);
  }

  VersionInfo publishVersion(long requestId, String description, Change change, CommitHook hook)
      throws IOException, InterruptedException {
    publishLock.lockInterruptibly();
    try (var lease = new PublicationLease(cluster)) {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        if (attempt == 0) {
          lease.awaitRelease();
        } else {
          lease.acquireLease();
        }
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
            head, info, base.getContent(), base.deriveContent(change.applyChange(base)), hook)) {
          return info;
        }
      }
      throw createContentionError();
    } finally {
      publishLock.unlock();
    }
  }

  /**
   * Publishes a snapshot as {@code version}, without needing the committed one. This recovers from
   * the loss of every copy of it, or from a backup that is older than the versions viewers have
   * seen.
   */
  VersionInfo publishSnapshot(
      long version, long requestId, String description, SourceReader sources, CommitHook hook)
      throws IOException, InterruptedException {
    try (var lease = new PublicationLease(cluster)) {
      lease.acquireLease();
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        String head = cluster.readLatestValue(HEAD_KEY);
        long currentVersion =
            Math.max(VersionInfo.parseVersion(head), replica.getActive().getVersion());
        VersionInfo info =
            new VersionInfo(
                version, random.nextLong(), 0, requestId, System.currentTimeMillis(), description);
        if (version <= currentVersion) {
          throw new HttpError(409, "version " + version + " is not above the current map version");
        }
        if (proposeVersion(
            head, info, null, MapVersion.EMPTY.deriveContent(sources.readSources()), hook)) {
          return info;
        }
      }
      throw createContentionError();
    }
  }

  /** Stages a snapshot on a majority, and returns the keys with which a first table commits it. */
  Map<String, String> stageFirstVersion(VersionInfo info, MapContent content, List<URI> peers)
      throws IOException, InterruptedException {
    stageOnMajority(info, null, content, peers);
    return Map.of(
        HEAD_KEY,
        info.formatTag(),
        PREDECESSOR_PREFIX + info.version(),
        "0",
        COST_RULES_KEY,
        Long.toString(info.version()));
  }

  private static HttpError createContentionError() {
    return new HttpError(503, "concurrent updates took each version number; try again");
  }

  /** Returns false if another version was committed first, or the members have changed. */
  private boolean proposeVersion(
      @Nullable String head,
      VersionInfo info,
      @Nullable MapContent base,
      MapContent content,
      CommitHook hook)
      throws IOException, InterruptedException {
    MapMemory.checkSize(replica.getActive().sources(), content.sources(), HeapBudget.PROCESS);
    List<URI> peers = cluster.getPeerUrls();
    try {
      stageOnMajority(info, base, content, peers);
    } catch (IOException e) {
      if (!Objects.equals(head, cluster.readLatestValue(HEAD_KEY))) {
        return false;
      }
      // The control group has just answered, so other trackers run.
      if (getStorageProblem().isEmpty()
          && !isMajorityReachable(peers)
          && cluster.hasRunningMajority()
          && claimSendFailure(info.version())) {
        String problem = "cannot send map version " + info.version() + " to enough admin listeners";
        storageFailure = new StorageFailure(problem, System.nanoTime());
      }
      throw e;
    }
    // The commit succeeds only on the head, which is the active version unless it was lost.
    NetworkMap previousNetwork = replica.getActive().topology().getMaps().network();
    NetworkMap network = content.sources().getSource(MapSources.OPERATOR).maps().network();
    try {
      boolean isCommitted =
          cluster.runTransaction(table -> {
            String currentHead = table.getValue(HEAD_KEY);
            if (!Objects.equals(currentHead, head)) {
              // After a lost response, the transaction is rerun against its own write or a later
              // one.
              return info.formatTag().equals(currentHead)
                  || info.equals(
                      new RequestResults(cluster).findResult(info.requestId()).orElse(null));
            }
            if (!table.getPeerUrls().equals(peers)) {
              return false;
            }
            hook.prepareCommit(table, info);
            PolicyNames.updatePolicy(table, previousNetwork, network);
            table.putValue(HEAD_KEY, info.formatTag());
            if (table.getValue(COST_RULES_KEY) == null) {
              table.putValue(COST_RULES_KEY, Long.toString(info.version()));
            }
            long previousVersion = VersionInfo.parseVersion(head);
            if (previousVersion + 1 < info.version()) {
              table.putValue(PREDECESSOR_PREFIX + info.version(), Long.toString(previousVersion));
            }
            return true;
          });
      if (isCommitted) {
        replica.activateStagedVersion(info.formatTag());
      }
      return isCommitted;
    } catch (IOException e) {
      if (e instanceof HttpError error && (error.getStatus() != 503 || error.isRetryable())) {
        throw e;
      }
      throw new HttpError(
          503,
          "version %d may or may not be committed; see 'sowatch map history': %s"
              .formatted(info.version(), e.getMessage()));
    }
  }

  private boolean isMajorityReachable(List<URI> peers) {
    int requiredCount = CandidateSender.countRequiredPeers(peers.size());
    return peers.stream().filter(peerClient::isReachable).limit(requiredCount).count()
        == requiredCount;
  }

  /** If a second tracker cannot send {@code version} either, moving leaderships does not help. */
  private boolean claimSendFailure(long version) throws IOException {
    String value = Long.toString(version);
    return cluster.runTransaction(table -> {
      if (value.equals(table.getValue(SEND_FAILURE_KEY))) {
        return false;
      }
      table.putValue(SEND_FAILURE_KEY, value);
      return true;
    });
  }

  long findPreviousVersion(long version) {
    String key = PREDECESSOR_PREFIX + version;
    String value = cluster.readLocalValues(key).get(key);
    return value == null ? Math.max(0, version - 1) : Long.parseLong(value);
  }

  private void stageOnMajority(
      VersionInfo info, @Nullable MapContent base, MapContent content, List<URI> peers)
      throws IOException, InterruptedException {
    CandidateSender sender;
    try {
      sender = stageLocally(info, base, content, peers);
    } catch (HttpError | ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      String problem = "cannot store map version " + info.version() + ": " + e.getMessage();
      storageFailure = new StorageFailure(problem, System.nanoTime());
      throw new HttpError(503, "this tracker " + problem);
    }
    sender.awaitMajority();
  }

  private CandidateSender stageLocally(
      VersionInfo info, @Nullable MapContent base, MapContent content, List<URI> peers)
      throws IOException {
    Path path = store.createTemporaryFile();
    try {
      try (OutputStream output = DurableFiles.openSyncedOutput(path)) {
        MapFile.writeVersion(info, base, content, output);
      }
      var file = new MapFile(path, info, base == null);
      var sender = new CandidateSender(peerClient, executor, file, peers, cluster.getOwnUrl());
      // Decoding the delta here too verifies it, and shares unchanged columns with the base.
      replica.stageVersion(file);
      return sender;
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /** Returns why a recent version could not be stored here or sent, or empty. */
  String getStorageProblem() {
    StorageFailure failure = storageFailure;
    return failure != null
            && System.nanoTime() - failure.timeNs() < STORAGE_PROBLEM_DURATION.toNanos()
        ? failure.problem()
        : "";
  }
}
