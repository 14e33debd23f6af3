package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.replication.storage.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map files of one tracker. VERSION-ID.staged is a durable candidate, and VERSION.delta and
 * VERSION.snapshot are committed. Each change is an atomic rename of a synced file. Thread-safe.
 */
final class MapStore {
  private static final Logger LOG = LoggerFactory.getLogger(MapStore.class);
  private static final int MAX_STAGED_COUNT = 16;
  private static final int RETAINED_SNAPSHOT_COUNT = 4;
  private static final int MAX_DELTAS_PER_SNAPSHOT = 256;
  private static final long MIN_DELTA_BYTES_PER_SNAPSHOT = 16 << 20;

  private final Path directory;
  private final NavigableMap<Long, MapFile> snapshots = new TreeMap<>();
  private final NavigableMap<Long, MapFile> deltas = new TreeMap<>();
  private final SequencedMap<String, MapFile> stagedByTag = new LinkedHashMap<>();

  MapStore(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    syncFile(directory.toAbsolutePath().resolve(".."));
    List<MapFile> stagedFiles = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (name.endsWith(".tmp")) {
          Files.delete(path);
        } else if (name.matches(".*\\.(staged|delta|snapshot)")) {
          indexFile(path, stagedFiles);
        }
      }
    }
    stagedFiles.sort(Comparator.comparingLong(file -> file.info().timeMs()));
    stagedFiles.forEach(file -> stagedByTag.put(file.info().formatTag(), file));
  }

  private void indexFile(Path path, List<MapFile> stagedFiles) throws IOException {
    try {
      MapFile file = MapFile.openFile(path);
      file.checkChecksum();
      if (path.toString().endsWith(".staged")) {
        stagedFiles.add(file);
      } else {
        getIndex(file).put(file.info().version(), file);
      }
    } catch (MapFile.UnknownFormatException e) {
      throw e;
    } catch (IOException e) {
      quarantineFile(path, e);
    }
  }

  private NavigableMap<Long, MapFile> getIndex(MapFile file) {
    return file.isSnapshot() ? snapshots : deltas;
  }

  private static void quarantineFile(Path path, IOException cause) throws IOException {
    LOG.error("Map file {} is unreadable and is renamed to .corrupt: {}", path, cause.toString());
    String name = path.getFileName().toString();
    if (Files.exists(path)) {
      Files.move(path, path.resolveSibling(name + ".corrupt"), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Returns whether a committed file is intact, and removes it from the history otherwise. */
  boolean verifyFile(MapFile file) throws IOException {
    IOException damage;
    try {
      if (MapFile.hasValidChecksum(file.path())) {
        return true;
      }
      damage = new IOException("wrong checksum");
    } catch (NoSuchFileException | EOFException e) {
      damage = e;
    } catch (IOException e) {
      throw new HttpError(503, "this tracker cannot read " + file.path() + ": " + e);
    }
    synchronized (this) {
      if (getIndex(file).remove(file.info().version(), file)) {
        quarantineFile(file.path(), damage);
      }
    }
    return false;
  }

  /** Returns the version below which the retention deletes files, or 0. */
  synchronized long findFirstRetainedVersion() {
    return snapshots.size() >= RETAINED_SNAPSHOT_COUNT ? snapshots.firstKey() : 0;
  }

  /** Adds a file of another tracker's history. Call {@link #trimHistory} after the last one. */
  void addHistoryFile(HistoryEntry entry, InputStream content) throws IOException {
    Path path = createTemporaryFile();
    try {
      MapFile file = MapFile.receiveFile(content, path);
      file.checkChecksum();
      if (!HistoryEntry.fromFile(file).equals(entry)) {
        throw new IOException("received " + HistoryEntry.fromFile(file) + "; expected " + entry);
      }
      syncFile(path);
      synchronized (this) {
        addFile(file);
      }
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /**
   * Applies the retention. A snapshot with which this tracker has caught up would displace an older
   * one, so it is deleted once a short chain of deltas yields its version.
   */
  synchronized void trimHistory() throws IOException {
    for (long version : List.copyOf(snapshots.keySet())) {
      Long nextVersion = snapshots.higherKey(version);
      List<MapFile> chain = new ArrayList<>(findChain(version - 1));
      if (deltas.containsKey(version) && (version == 1 || !chain.isEmpty())) {
        chain.addAll(
            deltas
                .subMap(version, nextVersion == null ? Long.MAX_VALUE : nextVersion + 1)
                .values());
        if (!isChainLong(chain)) {
          Files.deleteIfExists(Objects.requireNonNull(snapshots.remove(version)).path());
        }
      }
    }
    deleteOldVersions();
  }

  /** Returns the latest version that the files yield. Other trackers supply any that was lost. */
  synchronized MapVersion recoverLatestVersion() throws IOException {
    while (true) {
      VersionInfo info = VersionInfo.EMPTY;
      MapContent content = MapContent.EMPTY;
      MapFile file = snapshots.isEmpty() ? deltas.get(1L) : snapshots.lastEntry().getValue();
      try {
        for (; file != null && file.isApplicableTo(info); file = deltas.get(info.version() + 1)) {
          content = file.readContent(content);
          info = file.info();
        }
        return MapVersion.createVersion(info, content);
      } catch (IOException e) {
        MapFile corruptFile = Objects.requireNonNull(file);
        quarantineFile(corruptFile.path(), e);
        getIndex(corruptFile).remove(corruptFile.info().version());
      }
    }
  }

  /** Returns the files that yield {@code version} in order, or none if it is not retained. */
  synchronized List<MapFile> findChain(long version) {
    Map.Entry<Long, MapFile> snapshot = snapshots.floorEntry(version);
    long baseVersion = snapshot == null ? 0 : snapshot.getKey();
    List<MapFile> chain =
        new ArrayList<>(deltas.subMap(baseVersion, false, version, true).values());
    if (chain.size() != version - baseVersion) {
      return List.of();
    }
    if (snapshot != null) {
      chain.addFirst(snapshot.getValue());
    }
    return chain;
  }

  /** Returns the retained versions, oldest first. */
  synchronized List<VersionInfo> listVersions() {
    NavigableMap<Long, MapFile> files = new TreeMap<>(deltas);
    files.putAll(snapshots);
    List<VersionInfo> infos = new ArrayList<>();
    for (MapFile file : files.values()) {
      long previousVersion = infos.isEmpty() ? 0 : infos.getLast().version();
      if (file.isSnapshot() || file.info().version() == previousVersion + 1) {
        infos.add(file.info());
      }
    }
    return infos;
  }

  /** Returns the files of the retained versions, oldest first, and a snapshot before its delta. */
  synchronized List<HistoryEntry> listHistory() {
    return listVersions().stream()
        .flatMap(info -> Stream.of(findSnapshot(info.version()), findDelta(info.version())))
        .filter(Objects::nonNull)
        .map(HistoryEntry::fromFile)
        .toList();
  }

  /** Includes the deltas that lack their base. */
  synchronized List<VersionInfo> listFileInfos() {
    return Stream.concat(deltas.values().stream(), snapshots.values().stream())
        .map(MapFile::info)
        .toList();
  }

  synchronized @Nullable MapFile findSnapshot(long version) {
    return snapshots.get(version);
  }

  synchronized @Nullable MapFile findDelta(long version) {
    return deltas.get(version);
  }

  synchronized @Nullable MapFile findStagedFile(String tag) {
    return stagedByTag.get(tag);
  }

  /** The caller deletes the file unless it passes it to this store. */
  Path createTemporaryFile() throws IOException {
    return Files.createTempFile(directory, "map", ".tmp");
  }

  /**
   * Makes a candidate durable. Evicting the oldest is safe: each later proposer has seen that it
   * was not committed, long after its own commit attempt ended.
   */
  void stageFile(MapFile file) throws IOException {
    syncFile(file.path());
    synchronized (this) {
      String tag = file.info().formatTag();
      stagedByTag.put(tag, renameFile(file, tag + ".staged"));
      if (stagedByTag.size() > MAX_STAGED_COUNT) {
        Files.delete(stagedByTag.pollFirstEntry().getValue().path());
      }
    }
  }

  /** Adds a staged or temporary file to the history. */
  void commitFile(MapFile file) throws IOException {
    syncFile(file.path());
    synchronized (this) {
      addFile(file);
      deleteFiles(stagedByTag, file.info().version());
      if (file.isSnapshot()) {
        deleteOldVersions();
      }
    }
  }

  private void addFile(MapFile file) throws IOException {
    long version = file.info().version();
    String name = version + (file.isSnapshot() ? ".snapshot" : ".delta");
    getIndex(file).put(version, renameFile(file, name));
  }

  private void deleteOldVersions() throws IOException {
    while (snapshots.size() > RETAINED_SNAPSHOT_COUNT) {
      deleteFiles(snapshots, snapshots.firstKey());
      deleteFiles(deltas, snapshots.firstKey());
    }
  }

  /**
   * Writes a snapshot once the deltas since the last one would take longer to load, or are damaged.
   */
  void compactHistory(MapVersion version) throws IOException {
    List<MapFile> chain = findChain(version.getVersion());
    if ((chain.isEmpty() && version.getVersion() > 0) || isChainLong(chain)) {
      Path path = createTemporaryFile();
      try (var output = DurableFiles.openSyncedOutput(path)) {
        MapFile.writeVersion(version.info(), null, version.getContent(), output);
        commitFile(new MapFile(path, version.info(), true));
      } finally {
        Files.deleteIfExists(path);
      }
    }
  }

  private static boolean isChainLong(List<MapFile> chain) throws IOException {
    long deltaByteCount = 0;
    for (MapFile file : chain.stream().skip(1).toList()) {
      deltaByteCount += Files.size(file.path());
    }
    return chain.size() > MAX_DELTAS_PER_SNAPSHOT
        || (deltaByteCount > MIN_DELTA_BYTES_PER_SNAPSHOT
            && deltaByteCount > Files.size(chain.getFirst().path()));
  }

  private static void deleteFiles(Map<?, MapFile> index, long lastVersion) throws IOException {
    for (var files = index.values().iterator(); files.hasNext(); ) {
      MapFile file = files.next();
      if (file.info().version() <= lastVersion) {
        Files.deleteIfExists(file.path());
        files.remove();
      }
    }
  }

  private MapFile renameFile(MapFile file, String name) throws IOException {
    Path path = Files.move(file.path(), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    syncFile(directory);
    return new MapFile(path, file.info(), file.isSnapshot());
  }

  /**
   * Unlike a FileChannel, this ignores an interrupt, which would leave a rename out of the index.
   */
  private static void syncFile(Path path) throws IOException {
    try (var channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
