package com.sowatch.tracker.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.sowatch.admin.MetadataFile;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the files that this tracker should have and lacks, and deletes those that no title has.
 * One thread repairs; any thread may ask for the result.
 */
final class MetadataRepair {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataRepair.class);

  /**
   * A publisher stores its files before it registers their title, and a table can be rolled back.
   */
  private static final Duration UNUSED_RETENTION = Duration.ofDays(1);

  /** Hides the round trip and the sync of each file, and leaves a peer room for other requests. */
  private static final int CONCURRENT_FETCH_COUNT = 12;

  /** The copies may fill the link, so that packets are lost. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  /** After a restore, every tree is lost. */
  private static final int MAX_RECHECKED_COUNT = 200;

  /** The title of a missing file. {@code name} is null unless the title is its name's current. */
  private record Owner(@Nullable String name) {}

  private final ControlPlane control;
  private final Catalogue catalogue;
  private final MetadataStore store;
  private final MetadataReplicator replicator;
  private final Map<MetadataFile, Owner> missingFiles = new ConcurrentHashMap<>();

  /** The missing files that every tracker lacks. */
  private final Set<MetadataFile> lostFiles = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> unusedSinceMs = new HashMap<>();
  private volatile String lastFailure = "";
  private volatile int[] scannedIds = {};

  /** Any file that the last full scan found. */
  private @Nullable String sampledName;

  /** The reader of the previous pass, if that ended before it had tried every pending file. */
  private @Nullable PeerReader unfinishedReader;

  MetadataRepair(ControlPlane control, MetadataReplicator replicator) {
    this.control = control;
    store = replicator.getStore();
    this.replicator = replicator;
    catalogue = new Catalogue(control.getStore());
  }

  boolean hasTitles() {
    return scannedIds.length > 0;
  }

  /** Leaves out the lost ones of titles that have been replaced. */
  int countMissingManifests() {
    return (int) streamPendingFiles().filter(file -> !file.isTree()).count()
        + listLostNames(file -> !file.isTree()).size();
  }

  /** Returns the names of the current titles that have a lost file which {@code filter} accepts. */
  List<String> listLostNames(Predicate<MetadataFile> filter) {
    List<String> names = new ArrayList<>();
    missingFiles.forEach((file, owner) -> {
      if (owner.name != null && lostFiles.contains(file) && filter.test(file)) {
        names.add(owner.name);
      }
    });
    return names;
  }

  /** Describes the missing files that another tracker may have; empty if there is none. */
  String describePendingFiles() {
    List<MetadataFile> files = streamPendingFiles().toList();
    long treeCount = files.stream().filter(MetadataFile::isTree).count();
    return files.isEmpty()
        ? ""
        : "lacks %d manifests and the block hashes of %d titles%s"
            .formatted(files.size() - treeCount, treeCount, lastFailure);
  }

  private Stream<MetadataFile> streamPendingFiles() {
    return missingFiles.keySet().stream().filter(file -> !lostFiles.contains(file));
  }

  /** Makes every lost file pending again. */
  void forgetLosses() {
    lostFiles.clear();
  }

  /** Compares the directory with the catalogue, for a placement on {@code hosts}. */
  void scanFiles(List<Host> hosts) throws IOException, InterruptedException {
    Set<String> names = store.listNames();
    sampledName = names.stream().findAny().orElse(null);
    Map<Integer, String> digestsById = catalogue.listOriginDigests();
    Map<MetadataFile, Owner> missing =
        findMissingFiles(digestsById, hosts, file -> names.contains(file.getName()));
    recordScannedIds(digestsById.keySet());
    missingFiles.putAll(missing);
    missingFiles.keySet().retainAll(missing.keySet());
    lostFiles.retainAll(missing.keySet());
    digestsById
        .values()
        .forEach(digest -> listFiles(digest).forEach(file -> names.remove(file.getName())));
    // A copy that is behind does not know every title.
    deleteExpiredFiles(
        control.getStore().isFollowingLeader() ? names : Set.of(), MonotonicClock.readMs());
  }

  /** Returns false if the directory may have been emptied or replaced since the last full scan. */
  boolean hasSampledFile() {
    return sampledName != null && store.containsName(sampledName);
  }

  /** Like {@link #scanFiles}, for only the titles that have got origins since the last scan. */
  void scanNewTitles(List<Host> hosts) throws InterruptedException {
    Map<Integer, String> digestsById = catalogue.listOriginDigests();
    missingFiles.putAll(
        findMissingFiles(
            Maps.filterKeys(digestsById, id -> Arrays.binarySearch(scannedIds, id) < 0),
            hosts,
            file -> Files.exists(store.resolvePath(file))));
    recordScannedIds(digestsById.keySet());
  }

  private void recordScannedIds(Set<Integer> titleIds) {
    scannedIds = titleIds.stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  private Map<MetadataFile, Owner> findMissingFiles(
      Map<Integer, String> digestsById, List<Host> hosts, Predicate<MetadataFile> isStored)
      throws InterruptedException {
    Map<MetadataFile, Owner> missing = new HashMap<>();
    for (Map.Entry<Integer, String> title : digestsById.entrySet()) {
      for (MetadataFile file : listFiles(title.getValue())) {
        if ((!isStored.test(file) || store.isDamaged(file)) && isHolder(file, hosts)) {
          addMissingFile(missing, file, title.getKey());
        }
      }
    }
    return missing;
  }

  private static List<MetadataFile> listFiles(String digest) {
    return List.of(MetadataFile.forManifest(digest), MetadataFile.forTree(digest));
  }

  private boolean isHolder(MetadataFile file, List<Host> hosts) {
    return FilePlacement.selectHolders(file, hosts).stream()
        .anyMatch(host -> host.nodeId() == control.getNodeId());
  }

  /** Titles with equal content share their files. */
  private void addMissingFile(Map<MetadataFile, Owner> missing, MetadataFile file, int titleId)
      throws InterruptedException {
    TitleRecord record = catalogue.findRecord(titleId);
    if (record == null || (file.isTree() && catalogue.findTree(record.entry()) == null)) {
      return;
    }
    if (record.isCurrent()) {
      missing.put(file, new Owner(record.entry().name()));
    } else {
      missing.putIfAbsent(file, new Owner(null));
    }
  }

  /**
   * Fetches the pending manifests, then the trees, until {@code isStopped} holds.
   *
   * @param failedUrls the members that count as lacking a file if they do not answer
   */
  void fetchPendingFiles(Set<URI> failedUrls, BooleanSupplier isStopped)
      throws IOException, InterruptedException {
    List<MetadataFile> files = new ArrayList<>(streamPendingFiles().toList());
    PeerReader previousReader = unfinishedReader;
    unfinishedReader = null;
    if (files.isEmpty()) {
      return;
    }
    // Otherwise files that always fail could take the time of every pass.
    Collections.shuffle(files);
    files.sort(Comparator.comparing(MetadataFile::isTree));
    lastFailure = "";
    var _ = store.requireFreeBytes();
    Queue<MetadataFile> queue = new ConcurrentLinkedQueue<>(files);
    PeerReader peers = replicator.createPeerReader(failedUrls, FETCH_TIMEOUT);
    // Otherwise the timeout of a hung member would take the time of every pass.
    if (previousReader != null) {
      peers.copySilentPeers(previousReader);
    }
    Callable<Boolean> worker =
        () -> {
          for (MetadataFile file; !isStopped.getAsBoolean() && (file = queue.poll()) != null; ) {
            fetchPendingFile(file, peers);
          }
          return true;
        };
    int workerCount = Math.min(files.size(), CONCURRENT_FETCH_COUNT);
    for (Future<Boolean> result :
        replicator.getExecutor().invokeAll(Collections.nCopies(workerCount, worker))) {
      NodeRpc.awaitResult(result);
    }
    unfinishedReader = queue.isEmpty() ? null : peers;
    store.syncDirectory();
  }

  /** Asks again for a sample of the lost files, which may have been published again. */
  void fetchLostFiles() throws IOException {
    List<MetadataFile> files = new ArrayList<>(lostFiles);
    if (files.isEmpty()) {
      return;
    }
    Collections.shuffle(files);
    PeerReader peers = replicator.createPeerReader(Set.of(), FETCH_TIMEOUT);
    for (MetadataFile file : Iterables.limit(files, MAX_RECHECKED_COUNT)) {
      try {
        if (fetchFile(file, peers)) {
          store.syncDirectory();
        }
      } catch (HttpError e) {
        LOG.debug("{} stays lost", file.getName(), e);
      }
    }
  }

  private void fetchPendingFile(MetadataFile file, PeerReader peers) throws IOException {
    try {
      if (fetchFile(file, peers)) {
        missingFiles.remove(file);
      } else {
        lostFiles.add(file);
      }
    } catch (HttpError e) {
      lastFailure = " (" + e.getMessage() + ")";
    }
  }

  private boolean fetchFile(MetadataFile file, PeerReader peers) throws IOException {
    return peers.readFile(file, "", content -> store.writeFile(file, content) ? file : null)
        != null;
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
}
