package com.sowatch.server.content;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.FileStamp;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's read-only view of its title files. A title is reported only while its file is sealed
 * or has been hashed in full, and no piece has failed since. The intact pieces of a damaged title
 * are still served, but nothing of a file whose manifest differs from the catalogue's. Manifests
 * stay on disk, except for a few recent ones. Thread-safe.
 */
public final class ContentDirectory implements PieceStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentDirectory.class);
  private static final long MANIFEST_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** A failing disk must not be hashed in a loop. */
  private static final int READ_RETRY_INTERVAL_MS = 10_000;

  /** A shorter failure, such as a lack of file descriptors, does not move viewers away. */
  private static final int SCAN_TIMEOUT_MS = 10_000;

  /** A hung volume often has many of the files. */
  private static final int FURTHER_FILE_TIMEOUT_MS = 500;

  /** Each one keeps a thread. */
  private static final int MAX_BLOCKED_FILE_COUNT = 1_000;

  /** One version of a file, and the digest of its manifest; each null if it could not be read. */
  public record FileVersion(@Nullable FileStamp stamp, @Nullable String digest) {}

  private enum State {
    UNVERIFIED,
    INTACT,
    DAMAGED
  }

  /**
   * What is known about one version of a file.
   *
   * @param file null if the header is unusable
   * @param retryMs when a scan reads the file again although it is unchanged
   */
  private record Entry(FileVersion version, @Nullable TitleFile file, State state, long retryMs) {
    Entry withState(State newState) {
      return new Entry(version, file, newState, Long.MAX_VALUE);
    }

    /** Only wrong bytes are permanent. A volume may return, and so may file descriptors. */
    Entry withFailure(IOException cause, long nowMs) {
      if (isPermanent(cause)) {
        return withState(State.DAMAGED);
      }
      int delayMs = isReadError(cause) ? READ_RETRY_INTERVAL_MS : 0;
      return new Entry(version, file, State.DAMAGED, nowMs + delayMs);
    }
  }

  /** The hashing of a file's pieces from {@code nextPiece} to before {@code endPiece}. */
  private record Verification(
      int titleId, Entry entry, TitleFile file, int nextPiece, int endPiece) {
    long getRemainingBytes() {
      return (long) (endPiece - nextPiece) * file.layout().getPieceLength(0);
    }
  }

  private final Path directory;
  private final Executor verifier;
  private final TreeStore trees;
  private final IntFunction<@Nullable String> expectedDigests;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

  /** The piece with a read error in each title. A retry must read it, even under a seal. */
  private final Map<Integer, Integer> failedPieces = new ConcurrentHashMap<>();

  /** The least remaining work goes first, so a large file delays no smaller one. */
  private final Queue<Verification> verifications =
      new PriorityBlockingQueue<>(16, Comparator.comparingLong(Verification::getRemainingBytes));

  private final Cache<FileVersion, Manifest> manifests =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MANIFEST_CACHE_BYTES)
          .<FileVersion, Manifest>weigher(
              (_, manifest) -> 1_000 + manifest.getEncoding().remaining())
          .build();

  private final LongSupplier clock;
  private Set<Integer> mismatchedTitleIds = Set.of();

  /** When scanning counts as failed, unless it makes progress first. */
  private volatile long scanDeadlineMs = Long.MAX_VALUE;

  /** The title whose file a scan is reading. One blocked file says nothing about the others. */
  private volatile OptionalInt scannedTitleId = OptionalInt.empty();

  /** The titles whose files block an abandoned scan. */
  private final Set<Integer> blockedTitleIds = ConcurrentHashMap.newKeySet();

  private volatile boolean isLatestScanAbandoned;
  private volatile boolean hasCompletedScan;
  private long fileStartMs;

  /** Creates a view without a catalogue. */
  public ContentDirectory(Path directory, Executor verifier) {
    this(directory, verifier, _ -> null);
  }

  /**
   * Creates a view that is empty until the first {@link #scanFiles}.
   *
   * @param verifier hashes the files that are not sealed, one piece in each task
   * @param expectedDigests the catalogue's manifest digest for a title id, or null. It must not
   *     block
   */
  public ContentDirectory(
      Path directory, Executor verifier, IntFunction<@Nullable String> expectedDigests) {
    this(directory, verifier, expectedDigests, MonotonicClock::readMs);
  }

  ContentDirectory(
      Path directory,
      Executor verifier,
      IntFunction<@Nullable String> expectedDigests,
      LongSupplier clock) {
    this.clock = clock;
    this.directory = directory;
    this.verifier = verifier;
    trees = new TreeStore(directory);
    this.expectedDigests = expectedDigests;
  }

  /**
   * Notices added, changed and removed files. It costs one {@code stat} per unchanged title. Call
   * only after the previous scan has ended, or was abandoned.
   */
  public void scanFiles() throws IOException {
    isLatestScanAbandoned = false;
    Set<Integer> presentTitleIds = new HashSet<>();
    boolean hasPreviousScanFailed = scanDeadlineMs != Long.MAX_VALUE;
    scanDeadlineMs = Math.min(scanDeadlineMs, clock.getAsLong() + SCAN_TIMEOUT_MS);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        if (!hasPreviousScanFailed) {
          scanDeadlineMs = clock.getAsLong() + SCAN_TIMEOUT_MS;
        }
        OptionalInt titleId = TitleFile.parseTitleId(path);
        if (titleId.isPresent() && !scanFile(titleId.getAsInt(), path, presentTitleIds)) {
          return;
        }
      }
    }
    entries.keySet().retainAll(presentTitleIds);
    scanDeadlineMs = Long.MAX_VALUE;
    hasCompletedScan = true;
    logNewMismatches();
  }

  /**
   * Abandons a scan that a file has blocked, and returns whether it did. Later scans skip that file
   * until its system call returns.
   */
  public synchronized boolean abandonBlockedScan() {
    int timeoutMs = blockedTitleIds.isEmpty() ? SCAN_TIMEOUT_MS : FURTHER_FILE_TIMEOUT_MS;
    if (scannedTitleId.isEmpty()
        || clock.getAsLong() - fileStartMs < timeoutMs
        || blockedTitleIds.size() >= MAX_BLOCKED_FILE_COUNT) {
      return false;
    }
    int titleId = scannedTitleId.getAsInt();
    LOGGER.error("{} hangs, and is not reported", TitleFile.resolvePath(directory, titleId));
    blockedTitleIds.add(titleId);
    scanDeadlineMs = Long.MAX_VALUE;
    scannedTitleId = OptionalInt.empty();
    isLatestScanAbandoned = true;
    return true;
  }

  /** Returns false if the title's file may hang. */
  public boolean isScanned(int titleId) {
    return hasCompletedScan && !blockedTitleIds.contains(titleId);
  }

  public boolean isLatestScanAbandoned() {
    return isLatestScanAbandoned;
  }

  /** Returns whether scans have failed, or one has been blocked, for 10 s. */
  public boolean isScanOverdue() {
    return clock.getAsLong() >= scanDeadlineMs;
  }

  /** Returns false if a scan is overdue because of the directory itself. */
  public boolean isReadable() {
    return scannedTitleId.isPresent() || !isScanOverdue();
  }

  /** Returns the titles that may be reported to the trackers. */
  public BitSet getIntactTitleIds() {
    BitSet titleIds = new BitSet();
    entries.forEach((titleId, entry) ->
        titleIds.set(titleId, entry.state() == State.INTACT && !isMismatched(titleId, entry)));
    OptionalInt blockedId = scannedTitleId;
    if (isScanOverdue()) {
      blockedId.ifPresent(titleIds::clear);
    }
    blockedTitleIds.forEach(titleIds::clear);
    return isReadable() ? titleIds : new BitSet();
  }

  public long countDamagedTitles() {
    return entries.entrySet().stream()
        .filter(each ->
            each.getValue().state() == State.DAMAGED
                || isMismatched(each.getKey(), each.getValue()))
        .count();
  }

  /** Returns what the latest scan found under a title's id, or null. */
  public @Nullable FileVersion findVersion(int titleId) {
    Entry entry = entries.get(titleId);
    return entry == null ? null : entry.version();
  }

  /** As {@link #findVersion}, but without a digest if a piece is wrong or unreadable. */
  public @Nullable FileVersion findUndamagedVersion(int titleId) {
    Entry entry = entries.get(titleId);
    if (entry == null) {
      return null;
    }
    boolean isDamaged =
        entry.state() == State.DAMAGED
            && (entry.retryMs() == Long.MAX_VALUE || failedPieces.containsKey(titleId));
    return isDamaged ? new FileVersion(entry.version().stamp(), null) : entry.version();
  }

  @Override
  public @Nullable Manifest findManifest(int titleId) {
    Entry entry = entries.get(titleId);
    if (entry == null || entry.file() == null || isMismatched(titleId, entry)) {
      return null;
    }
    try {
      Manifest manifest = manifests.getIfPresent(entry.version());
      if (manifest == null) {
        manifest = entry.file().readManifest();
        if (!manifest.getDigest().equals(entry.version().digest())) {
          throw new TitleFile.FormatException("the manifest has changed");
        }
        manifests.put(entry.version(), manifest);
      }
      return manifest;
    } catch (AccessDeniedException e) {
      // A change of permissions leaves the stamp as it was, so no scan would notice it.
      markDamaged(titleId, entry, e);
    } catch (FileSystemException e) {
      // Possibly transient, such as a lack of file descriptors.
      LOGGER.debug("Cannot open the manifest of title {}", titleId, e);
    } catch (IOException e) {
      markDamaged(titleId, entry, e);
    }
    return null;
  }

  @Override
  public @Nullable StoredTree findTree(int titleId) {
    Entry entry = entries.get(titleId);
    String digest = entry == null ? null : entry.version().digest();
    return entry == null || entry.file() == null || digest == null || isMismatched(titleId, entry)
        ? null
        : trees.findTree(entry.file(), digest);
  }

  /** See {@link TreeStore#repairTrees}. */
  public void repairTrees() {
    trees.repairTrees();
  }

  /** See {@link TreeStore#deleteUnusedTrees}. Calls must be further apart than scans. */
  public void deleteUnusedTrees() throws IOException {
    if (hasCompletedScan && !isScanOverdue()) {
      trees.deleteUnusedTrees(
          entries.values().stream()
              .map(entry -> entry.version().digest())
              .filter(Objects::nonNull)
              .collect(Collectors.toSet()));
    }
  }

  /** The catalogue's digest comes first, since nothing of a file that differs is served. */
  @Override
  public @Nullable String findDigest(int titleId) {
    String expected = expectedDigests.apply(titleId);
    FileVersion version = findVersion(titleId);
    return expected != null || version == null ? expected : version.digest();
  }

  @Override
  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    Entry entry = entries.get(titleId);
    TitleFile file = entry == null || isMismatched(titleId, entry) ? null : entry.file();
    return entry == null || file == null || piece >= file.layout().getPieceCount()
        ? null
        : file.locateScannedPiece(piece, entry.version());
  }

  /** Hashes the piece again, since its file may only have been missing, or has been replaced. */
  @Override
  public void onPieceDamaged(int titleId, int piece) {
    Entry entry = entries.get(titleId);
    if (entry != null
        && entry.file() != null
        && entry.state() == State.INTACT
        && piece < entry.file().layout().getPieceCount()) {
      Entry unverified = entry.withState(State.UNVERIFIED);
      if (entries.replace(titleId, entry, unverified)) {
        scheduleVerification(new Verification(titleId, unverified, entry.file(), piece, piece + 1));
      }
    }
  }

  /**
   * Hashes a reported title in the calling thread, even if sealed. Returns whether it is intact.
   *
   * @param progressListener runs after each piece
   */
  public boolean verifyTitle(int titleId, Runnable progressListener) {
    Entry entry = entries.get(titleId);
    if (entry == null || entry.file() == null || entry.state() != State.INTACT) {
      return false;
    }
    try {
      for (int piece = 0; piece < entry.file().layout().getPieceCount(); piece++) {
        entry.file().locatePiece(piece).readVerifiedBytes();
        progressListener.run();
      }
      if (!TitleFile.readHeader(entry.file().path())
          .readDigest()
          .equals(entry.version().digest())) {
        throw new TitleFile.FormatException("the manifest has changed");
      }
      return !isMismatched(titleId, entry);
    } catch (ClosedByInterruptException e) {
      return false;
    } catch (IOException e) {
      markDamaged(titleId, entry, e);
      return false;
    }
  }

  private static boolean isPermanent(IOException cause) {
    return cause instanceof StoredPiece.DamagedException
        || cause instanceof TitleFile.FormatException;
  }

  private static boolean isReadError(IOException cause) {
    return !isPermanent(cause) && !(cause instanceof FileSystemException);
  }

  private boolean isMismatched(int titleId, Entry entry) {
    String expected = expectedDigests.apply(titleId);
    String actual = entry.version().digest();
    return expected != null && actual != null && !expected.equals(actual);
  }

  /** Returns false if the scan was abandoned meanwhile. */
  private boolean scanFile(int titleId, Path path, Set<Integer> presentTitleIds) {
    presentTitleIds.add(titleId);
    synchronized (this) {
      if (blockedTitleIds.contains(titleId)) {
        return true;
      }
      fileStartMs = clock.getAsLong();
      scannedTitleId = OptionalInt.of(titleId);
    }
    boolean isAbandoned;
    try {
      if (!refreshEntry(titleId, path)) {
        presentTitleIds.remove(titleId);
      }
    } finally {
      synchronized (this) {
        isAbandoned = blockedTitleIds.remove(titleId);
        if (!isAbandoned) {
          scannedTitleId = OptionalInt.empty();
        }
      }
    }
    return !isAbandoned;
  }

  /** Returns false if the file no longer exists. */
  private boolean refreshEntry(int titleId, Path path) {
    Entry known = entries.get(titleId);
    FileStamp stamp = null;
    try {
      stamp = FileStamp.readStamp(path);
      if (known == null
          || !stamp.equals(known.version().stamp())
          || clock.getAsLong() >= known.retryMs()) {
        TitleFile file = TitleFile.readHeader(path);
        int failedPiece = failedPieces.getOrDefault(titleId, Integer.MAX_VALUE);
        int pieceCount = file.layout().getPieceCount();
        State state =
            file.isSealed() && failedPiece >= pieceCount ? State.INTACT : State.UNVERIFIED;
        String digest = file.readDigest();
        var entry = new Entry(new FileVersion(stamp, digest), file, state, Long.MAX_VALUE);
        entries.put(titleId, entry);
        if (hasCompletedScan && known == null && file.isSealed()) {
          trees.requestCheck(file, digest);
        }
        if (!file.isSealed()) {
          scheduleVerification(new Verification(titleId, entry, file, 0, pieceCount));
        } else if (state == State.UNVERIFIED) {
          scheduleVerification(
              new Verification(titleId, entry, file, failedPiece, failedPiece + 1));
        }
      }
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      Entry entry =
          new Entry(new FileVersion(stamp, null), null, State.DAMAGED, 0)
              .withFailure(e, clock.getAsLong());
      entries.put(titleId, entry);
      if (known == null || !known.version().equals(entry.version())) {
        logDamage(titleId, e.toString());
      }
    }
    return true;
  }

  private void logNewMismatches() {
    Set<Integer> titleIds =
        ImmutableSet.copyOf(
            Maps.filterEntries(entries, each -> isMismatched(each.getKey(), each.getValue()))
                .keySet());
    Sets.difference(titleIds, mismatchedTitleIds)
        .forEach(titleId -> logDamage(titleId, "its manifest differs from the catalogue's"));
    mismatchedTitleIds = titleIds;
  }

  private void scheduleVerification(Verification verification) {
    verifications.add(verification);
    verifier.execute(() -> verifyNextPiece(verifications.remove()));
  }

  private void verifyNextPiece(Verification verification) {
    int titleId = verification.titleId();
    Entry entry = verification.entry();
    TitleFile file = verification.file();
    int piece = verification.nextPiece();
    if (!entry.equals(entries.get(titleId))) {
      return;
    }
    try {
      file.locatePiece(piece).readVerifiedBytes();
      if (piece + 1 < verification.endPiece()) {
        scheduleVerification(
            new Verification(titleId, entry, file, piece + 1, verification.endPiece()));
      } else {
        file.readManifest();
        failedPieces.remove(titleId);
        entries.replace(titleId, entry, entry.withState(State.INTACT));
      }
    } catch (ClosedByInterruptException | RejectedExecutionException e) {
      LOGGER.debug("The verification of title {} ends with the server", titleId);
    } catch (IOException e) {
      if (isReadError(e)) {
        failedPieces.put(titleId, piece);
      }
      markDamaged(titleId, entry, e);
    }
  }

  private void markDamaged(int titleId, Entry entry, IOException cause) {
    Entry damaged = entry.withFailure(cause, clock.getAsLong());
    if (entry.state() != State.DAMAGED && entries.replace(titleId, entry, damaged)) {
      logDamage(titleId, cause.toString());
      if (damaged.retryMs() == Long.MAX_VALUE) {
        invalidateSeal(titleId, damaged);
      }
    }
  }

  /** Otherwise a restarted server, and `publish --each`, would trust the damaged file again. */
  private void invalidateSeal(int titleId, Entry damaged) {
    TitleFile file = damaged.file();
    FileStamp stamp = damaged.version().stamp();
    try {
      if (file == null
          || !file.isSealed()
          || stamp == null
          || !stamp.equals(FileStamp.readStamp(file.path()))) {
        return;
      }
      // Some file systems round times to 2 s.
      FileTime time = FileTime.from(stamp.modifiedTime().toInstant().minusSeconds(2));
      Files.setLastModifiedTime(file.path(), time);
      var version =
          new FileVersion(
              new FileStamp(stamp.fileKey(), stamp.byteCount(), time), damaged.version().digest());
      entries.replace(titleId, damaged, new Entry(version, file, State.DAMAGED, Long.MAX_VALUE));
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot invalidate the seal of {}: {}",
          TitleFile.resolvePath(directory, titleId),
          e.toString());
    }
  }

  private void logDamage(int titleId, String cause) {
    LOGGER.error(
        "{} is unusable and is not reported; publish it again: {}",
        TitleFile.resolvePath(directory, titleId),
        cause);
  }
}
