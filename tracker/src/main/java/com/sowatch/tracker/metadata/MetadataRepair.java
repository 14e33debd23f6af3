package com.sowatch.tracker.metadata;

import com.sowatch.admin.MetadataFile;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the files that this tracker should have and lacks, and deletes those that no title has.
 */
public final class MetadataRepair {
  public static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  /**
   * A publisher stores its files before it registers their title, and a table can be rolled back.
   */
  private static final Duration UNUSED_RETENTION = Duration.ofDays(1);

  /** Comparing the directory with the catalogue takes at most this fraction of one core. */
  private static final int SCAN_TIME_DIVISOR = 100;

  private static final int MAX_BACKOFF_MS = 600_000;

  private record Backoff(long endMs, long durationMs) {}

  private final ControlPlane control;
  private final Catalogue catalogue;
  private final MetadataStore store;
  private final MetadataReplicator replicator;
  private final Map<MetadataFile, Backoff> backoffs = new HashMap<>();

  /** By digest, the id of a title whose manifest this tracker lacks. */
  private final Map<String, Integer> missingIds = new ConcurrentHashMap<>();

  private final Map<String, Long> unusedSinceMs = new HashMap<>();
  private long nextScanNs = System.nanoTime();

  public MetadataRepair(ControlPlane control, MetadataReplicator replicator) {
    this.control = control;
    store = replicator.getStore();
    this.replicator = replicator;
    catalogue = new Catalogue(control.getStore());
  }

  /** For any thread. */
  public int countMissingManifests() {
    return missingIds.size();
  }

  /** Returns the name of any title whose manifest this tracker lacks, or null. For any thread. */
  public @Nullable String findMissingName() {
    return missingIds.values().stream().findAny().map(catalogue::findName).orElse(null);
  }

  public void runStep() throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    if (startNs - nextScanNs < 0 || !control.getLayout().hasValue()) {
      return;
    }
    Set<String> unusedNames = store.listNames();
    Map<String, Integer> idsByDigest = new HashMap<>();
    catalogue.listOriginDigests().forEach((titleId, digest) -> idsByDigest.put(digest, titleId));
    Map<String, Integer> missing = new HashMap<>();
    List<MetadataFile> trees = new ArrayList<>();
    idsByDigest.forEach((digest, titleId) -> {
      if (!unusedNames.remove(MetadataFile.forManifest(digest).getName())) {
        missing.put(digest, titleId);
      }
      MetadataFile tree = MetadataFile.forTree(digest);
      if (!unusedNames.remove(tree.getName()) && replicator.isHolder(tree)) {
        trees.add(tree);
      }
    });
    missingIds.keySet().retainAll(missing.keySet());
    missingIds.putAll(missing);
    backoffs.keySet().removeIf(file -> !idsByDigest.containsKey(file.manifestDigest()));
    nextScanNs = startNs + SCAN_TIME_DIVISOR * (System.nanoTime() - startNs);
    for (String digest : missing.keySet()) {
      if (tryFetchFile(MetadataFile.forManifest(digest))) {
        missingIds.remove(digest);
      }
    }
    // Thousands of trees must not delay the next scan for manifests.
    long treesEndMs = MonotonicClock.readMs() + 10 * STEP_INTERVAL.toMillis();
    for (MetadataFile tree : trees) {
      var _ = MonotonicClock.readMs() < treesEndMs && tryFetchFile(tree);
    }
    // A copy that is behind does not know every title.
    deleteExpiredFiles(
        control.getStore().isFollowingLeader() ? unusedNames : Set.of(), MonotonicClock.readMs());
  }

  private void deleteExpiredFiles(Set<String> unusedNames, long nowMs) throws IOException {
    unusedSinceMs.keySet().retainAll(unusedNames);
    for (String name : unusedNames) {
      if (nowMs - unusedSinceMs.computeIfAbsent(name, _ -> nowMs) >= UNUSED_RETENTION.toMillis()) {
        // A publisher may just have stored it again.
        store.deleteIfOlder(name, Instant.now().minus(UNUSED_RETENTION));
      }
    }
  }

  private boolean tryFetchFile(MetadataFile file) throws InterruptedException {
    Backoff backoff = backoffs.get(file);
    if (backoff != null && MonotonicClock.readMs() < backoff.endMs) {
      return false;
    }
    long maxBackoffMs = MAX_BACKOFF_MS;
    try {
      if (replicator.fetchFile(file)) {
        backoffs.remove(file);
        return true;
      }
    } catch (IOException _) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      maxBackoffMs = 10 * STEP_INTERVAL.toMillis(); // The tracker that has it may return.
    }
    long durationMs =
        Math.min(maxBackoffMs, backoff == null ? STEP_INTERVAL.toMillis() : 2 * backoff.durationMs);
    backoffs.put(file, new Backoff(MonotonicClock.readMs() + durationMs, durationMs));
    return false;
  }
}
