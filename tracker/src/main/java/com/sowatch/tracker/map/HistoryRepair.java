package com.sowatch.tracker.map;

import com.sowatch.protocol.io.ServiceRequests;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the versions that this tracker has skipped or lost and that another retains. Confined to
 * one thread.
 */
final class HistoryRepair {
  /** A version that has just been committed is usually staged here. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofMillis(500);

  private static final long RECHECK_INTERVAL_NS = Duration.ofSeconds(30).toNanos();

  /** All that decides whether the peers can fill a gap, apart from their own histories. */
  private record Input(long headVersion, int versionCount, Set<URI> peers, Set<URI> failedUrls) {}

  private final MapStore store;
  private final MapReplica replica;
  private final MapCluster cluster;
  private final ReplicaClient peerClient;
  private final MapPublisher publisher;
  private @Nullable Input checkedInput;
  private long checkedNs;

  /**
   * Set while a copy that has failed may have left the snapshot of a catch-up without its delta.
   */
  private boolean isCopyUnfinished;

  HistoryRepair(
      MapStore store,
      MapReplica replica,
      MapCluster cluster,
      ReplicaClient peerClient,
      MapPublisher publisher) {
    this.store = store;
    this.replica = replica;
    this.cluster = cluster;
    this.peerClient = peerClient;
    this.publisher = publisher;
  }

  /** See {@link MapService#copyHistory}. */
  String copyHistory(Set<URI> failedUrls) throws IOException, InterruptedException {
    String head = cluster.readLocalValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY);
    long headVersion = VersionInfo.parseVersion(head);
    long activeVersion = replica.awaitVersion(headVersion, ACTIVATION_TIMEOUT).getVersion();
    List<URI> peers = new ArrayList<>(cluster.getPeerUrls());
    var input = new Input(headVersion, store.listVersions().size(), Set.copyOf(peers), failedUrls);
    if (isComplete(activeVersion, headVersion)
        || (input.equals(checkedInput) && System.nanoTime() - checkedNs < RECHECK_INTERVAL_NS)) {
      return "";
    }
    Collections.shuffle(peers);
    String problem = "";
    for (URI peer : peers) {
      try {
        List<HistoryEntry> entries = peerClient.listHistory(peer);
        if (entries.stream()
            .mapToLong(entry -> entry.info().version())
            .anyMatch(version -> version > activeVersion && version <= headVersion)) {
          return "has map version %d of %d".formatted(activeVersion, headVersion);
        }
        copyFiles(peer, entries, activeVersion);
      } catch (IOException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (!failedUrls.contains(peer)) {
          problem = "lacks map versions (" + peer + ": " + ServiceRequests.describeFailure(e) + ")";
        }
      }
      if (isComplete(activeVersion, headVersion)) {
        return "";
      }
    }
    checkedInput = problem.isEmpty() ? input : null;
    checkedNs = System.nanoTime();
    return problem;
  }

  private boolean isComplete(long activeVersion, long headVersion) {
    return activeVersion >= headVersion && !isCopyUnfinished && !hasGap(activeVersion);
  }

  private boolean hasGap(long activeVersion) {
    long firstVersion = store.findFirstRetainedVersion();
    long previousVersion = 0;
    for (VersionInfo info : store.listVersions()) {
      long version = info.version();
      if (version > firstVersion
          && version != previousVersion + 1
          && publisher.findPreviousVersion(version) > previousVersion) {
        return true;
      }
      previousVersion = version;
    }
    return previousVersion < activeVersion;
  }

  private void copyFiles(URI peer, List<HistoryEntry> entries, long activeVersion)
      throws IOException {
    if (!isSameHistory(entries)) {
      return;
    }
    isCopyUnfinished = true;
    long firstVersion = store.findFirstRetainedVersion();
    for (HistoryEntry entry : entries) {
      long version = entry.info().version();
      if (version >= firstVersion
          && version <= activeVersion
          && (entry.isSnapshot()
              ? store.findChain(version).isEmpty()
              : store.findDelta(version) == null)) {
        try (InputStream content = peerClient.fetchHistoryFile(peer, entry)) {
          store.addHistoryFile(entry, content);
        }
      }
    }
    store.trimHistory();
    isCopyUnfinished = false;
    if (store.findFirstRetainedVersion() < firstVersion) {
      // The snapshot of a catch-up had displaced the oldest one.
      copyFiles(peer, entries, activeVersion);
    }
  }

  /** After a rollback, a peer may keep other maps under the same numbers. */
  private boolean isSameHistory(List<HistoryEntry> entries) {
    List<VersionInfo> knownInfos = new ArrayList<>(new RequestResults(cluster).listResults());
    knownInfos.addAll(store.listFileInfos());
    Map<Long, VersionInfo> infosByVersion = new HashMap<>();
    knownInfos.forEach(info -> infosByVersion.put(info.version(), info));
    return entries.stream()
        .map(HistoryEntry::info)
        .allMatch(info ->
            infosByVersion.getOrDefault(info.version(), info).id() == info.id()
                && isLinked(infosByVersion.get(info.version() - 1), info)
                && isLinked(info, infosByVersion.get(info.version() + 1)));
  }

  /** A version that was published as a snapshot names no parent. */
  private static boolean isLinked(@Nullable VersionInfo parent, @Nullable VersionInfo child) {
    return parent == null
        || child == null
        || child.parentId() == 0
        || child.parentId() == parent.id();
  }
}
