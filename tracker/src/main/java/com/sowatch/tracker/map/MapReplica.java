package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.Topology;
import com.sowatch.http.HttpError;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active version of one tracker. A version becomes active only when it is both committed and on
 * the local disk, so the active version never decreases, even across a restart. Thread-safe; no
 * lock is held while decoding or during network I/O.
 */
final class MapReplica {
  private static final Logger LOG = LoggerFactory.getLogger(MapReplica.class);

  /** Each delta costs the receiver a pass over the matrix, so beyond this a snapshot is faster. */
  private static final int MAX_DELTA_LAG = 16;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

  /** Each earlier version in use is a whole copy in memory. */
  private static final int MAX_LOADED_VERSION_COUNT = 2;

  /** Receives the content of a version. */
  @FunctionalInterface
  interface VersionConsumer {
    void acceptVersion(VersionInfo info, MapContent content) throws IOException;
  }

  private final Semaphore loadPermits = new Semaphore(MAX_LOADED_VERSION_COUNT);
  private final MapStore store;
  private final Consumer<Topology> listener;
  private volatile MapVersion active;

  /** The latest candidate, kept decoded so that its commit takes only a rename. */
  private volatile @Nullable MapVersion candidate;

  MapReplica(MapStore store, Consumer<Topology> listener) throws IOException {
    this.store = store;
    this.listener = listener;
    this.active = store.recoverLatestVersion();
    listener.accept(active.topology());
  }

  MapVersion getActive() {
    return active;
  }

  /** Returns the active version once it is at least {@code version}, or after {@code timeout}. */
  synchronized MapVersion awaitVersion(long version, Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (active.getVersion() < version && deadlineNs - System.nanoTime() > 0) {
      wait(1 + (deadlineNs - System.nanoTime()) / 1_000_000);
    }
    return active;
  }

  /** Returns the active version once it is at least the one tagged {@code head}. */
  MapVersion awaitHead(@Nullable String head) throws IOException, InterruptedException {
    return awaitRequiredVersion(VersionInfo.parseVersion(head));
  }

  /** Returns the active version once it is at least {@code headVersion}; 503 after a timeout. */
  MapVersion awaitRequiredVersion(long headVersion) throws IOException, InterruptedException {
    MapVersion version = awaitVersion(headVersion, CATCH_UP_TIMEOUT);
    if (version.getVersion() < headVersion) {
      throw new HttpError(503, "this tracker has not yet obtained map version " + headVersion);
    }
    return version;
  }

  /** Verifies and durably stores a candidate for the version after the active one. */
  void stageVersion(MapFile file) throws IOException {
    MapVersion base = active;
    if (!file.isApplicableTo(base.info())) {
      checkActive(file.info());
      return;
    }
    MapVersion version = MapVersion.createVersion(file.info(), file.readContent(base.getContent()));
    synchronized (this) {
      // A slow tracker may have fetched and activated the committed version meanwhile.
      if (!file.isApplicableTo(active.info())) {
        checkActive(file.info());
        return;
      }
      candidate = version;
    }
    store.stageFile(file);
  }

  private void checkActive(VersionInfo candidateInfo) throws HttpError {
    VersionInfo activeInfo = active.info();
    if (!activeInfo.equals(candidateInfo)) {
      throw new HttpError(
          409,
          "candidate %s does not follow the active version %s"
              .formatted(candidateInfo.formatTag(), activeInfo.formatTag()));
    }
  }

  /** Returns whether the version {@code tag} is active, superseded or ready to be activated. */
  boolean hasVersion(String tag) {
    MapFile file = store.findStagedFile(tag);
    return (file != null && file.isApplicableTo(active.info()))
        || VersionInfo.parseVersion(tag) <= active.getVersion();
  }

  /** Activates the version {@code tag}, which must be committed, if it is staged here. */
  void activateStagedVersion(String tag) throws IOException {
    MapFile file = store.findStagedFile(tag);
    if (file == null) {
      return;
    }
    try {
      activateFile(file);
    } catch (NoSuchFileException e) {
      // Another thread may have activated and renamed it; it holds the lock until it is active.
      synchronized (this) {
        if (active.getVersion() < file.info().version()) {
          throw e;
        }
      }
    }
  }

  /** Activates a committed version that another tracker sent. Returns whether it was applicable. */
  boolean receiveUpdate(InputStream input) throws IOException {
    Path path = store.createTemporaryFile();
    try {
      return activateFile(MapFile.receiveFile(input, path));
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private boolean activateFile(MapFile file) throws IOException {
    MapVersion base = active;
    if (!file.isApplicableTo(base.info())) {
      return false;
    }
    MapVersion version = candidate;
    if (version == null || !version.info().equals(file.info())) {
      version = MapVersion.createVersion(file.info(), file.readContent(base.getContent()));
    }
    synchronized (this) {
      if (file.isApplicableTo(active.info())) {
        store.commitFile(file);
        candidate = null;
        listener.accept(version.topology());
        active = version;
        notifyAll();
        LOG.info("Map version {} is active: {}", version.getVersion(), file.info().description());
      }
    }
    return true;
  }

  /** Writes the delta or snapshot for a tracker at {@code version}, which is below the active. */
  void writeUpdate(long version, OutputStream output) throws IOException {
    MapVersion current = active;
    MapFile delta = store.findDelta(version + 1);
    if (delta != null
        && current.getVersion() - version <= MAX_DELTA_LAG
        && store.verifyFile(delta)) {
      Files.copy(delta.path(), output);
    } else {
      MapFile.writeVersion(current.info(), null, current.getContent(), output);
    }
  }

  /** Returns the sources of a version in this tracker's history. */
  MapSources loadSources(long version) throws IOException {
    MapVersion current = active;
    return version == current.getVersion()
        ? current.sources()
        : readChain(findIntactChain(version)).sources();
  }

  /** Passes a version in this tracker's history to a consumer that may wait for a client. */
  void useVersion(long version, VersionConsumer consumer) throws IOException {
    MapVersion current = active;
    if (version == current.getVersion()) {
      consumer.acceptVersion(current.info(), current.getContent());
      return;
    }
    if (!loadPermits.tryAcquire()) {
      throw new HttpError(
          503, MAX_LOADED_VERSION_COUNT + " earlier map versions are already being sent");
    }
    try {
      List<MapFile> chain = findIntactChain(version);
      consumer.acceptVersion(chain.getLast().info(), readChain(chain));
    } finally {
      loadPermits.release();
    }
  }

  private List<MapFile> findIntactChain(long version) throws IOException {
    List<MapFile> chain = version < 1 ? List.of() : store.findChain(version);
    if (chain.isEmpty()) {
      // Another tracker may retain a version that this one skipped or lost.
      throw new HttpError(
          version >= 1 && version <= active.getVersion() ? 503 : 400,
          "version " + version + " is not in this tracker's history; see 'sowatch map history'");
    }
    for (MapFile file : chain) {
      if (!store.verifyFile(file)) {
        return findIntactChain(version);
      }
    }
    return chain;
  }

  private static MapContent readChain(List<MapFile> chain) throws IOException {
    MapContent content = MapContent.EMPTY;
    for (MapFile file : chain) {
      content = file.readContent(content);
    }
    return content;
  }
}
