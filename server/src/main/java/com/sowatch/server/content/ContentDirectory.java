package com.sowatch.server.content;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.storage.FileStamp;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's read-only view of its title files. A title is reported only while its file is sealed
 * or has been hashed in full, and no piece has failed since. The intact pieces of a damaged title
 * are still served. Manifests stay on disk, except for a few recent ones. Thread-safe.
 */
public final class ContentDirectory implements PieceStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentDirectory.class);
  private static final long MANIFEST_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  private enum State {
    UNVERIFIED,
    INTACT,
    DAMAGED
  }

  /**
   * One version of a file.
   *
   * @param stamp null if the file could not be opened, so that the next scan tries again
   * @param file null if the header is unusable
   */
  private record Entry(@Nullable FileStamp stamp, @Nullable TitleFile file, State state) {}

  /** The hashing of an unsealed file, which has reached {@code nextPiece}. */
  private record Verification(int titleId, Entry entry, TitleFile file, int nextPiece) {
    long getRemainingBytes() {
      return file.layout().byteCount() - (long) nextPiece * file.layout().pieceBytes();
    }
  }

  private final Path directory;
  private final Executor verifier;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

  /** The least remaining work goes first, so a large file delays no smaller one. */
  private final Queue<Verification> verifications =
      new PriorityBlockingQueue<>(16, Comparator.comparingLong(Verification::getRemainingBytes));

  private final Cache<Entry, Manifest> manifests =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MANIFEST_CACHE_BYTES)
          .<Entry, Manifest>weigher((_, manifest) -> 1_000 + manifest.getEncoding().remaining())
          .build();

  /**
   * Creates a view that is empty until the first {@link #scanFiles}.
   *
   * @param verifier hashes the files that are not sealed, one piece in each task
   */
  public ContentDirectory(Path directory, Executor verifier) {
    this.directory = directory;
    this.verifier = verifier;
  }

  /** Notices added, changed and removed files. It costs one {@code stat} per unchanged title. */
  public synchronized void scanFiles() throws IOException {
    Set<Integer> presentTitleIds = new HashSet<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        OptionalInt titleId = TitleFile.parseTitleId(path);
        if (titleId.isPresent() && refreshEntry(titleId.getAsInt(), path)) {
          presentTitleIds.add(titleId.getAsInt());
        }
      }
    }
    entries.keySet().retainAll(presentTitleIds);
  }

  /** Returns the titles that may be reported to the trackers. */
  public BitSet getIntactTitleIds() {
    BitSet titleIds = new BitSet();
    entries.forEach((titleId, entry) -> titleIds.set(titleId, entry.state() == State.INTACT));
    return titleIds;
  }

  public long countDamagedTitles() {
    return entries.values().stream().filter(entry -> entry.state() == State.DAMAGED).count();
  }

  @Override
  public @Nullable Manifest findManifest(int titleId) {
    Entry entry = entries.get(titleId);
    if (entry == null || entry.file() == null) {
      return null;
    }
    Manifest manifest = manifests.getIfPresent(entry);
    try {
      if (manifest == null) {
        manifest = entry.file().readManifest();
        manifests.put(entry, manifest);
      }
    } catch (FileSystemException e) {
      // Possibly transient, such as a lack of file descriptors.
      LOGGER.debug("Cannot open the manifest of title {}", titleId, e);
    } catch (IOException e) {
      markDamaged(titleId, entry, e.toString());
    }
    return manifest;
  }

  @Override
  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    Entry entry = entries.get(titleId);
    TitleFile file = entry == null ? null : entry.file();
    return file == null || piece >= file.layout().getPieceCount() ? null : file.locatePiece(piece);
  }

  @Override
  public void onPieceDamaged(int titleId, int piece) {
    Entry entry = entries.get(titleId);
    if (entry != null) {
      markDamaged(titleId, entry, "piece " + piece + " does not match the manifest");
    }
  }

  /** Returns false if the file no longer exists. */
  private boolean refreshEntry(int titleId, Path path) {
    Entry known = entries.get(titleId);
    FileStamp stamp = null;
    try {
      stamp = FileStamp.readStamp(path);
      if (known == null || !stamp.equals(known.stamp())) {
        TitleFile file = TitleFile.readHeader(path);
        Entry entry = new Entry(stamp, file, file.isSealed() ? State.INTACT : State.UNVERIFIED);
        entries.put(titleId, entry);
        if (!file.isSealed()) {
          scheduleVerification(new Verification(titleId, entry, file, 0));
        }
      }
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      var entry = new Entry(e instanceof FileSystemException ? null : stamp, null, State.DAMAGED);
      if (!entry.equals(entries.put(titleId, entry))) {
        logDamage(titleId, e.toString());
      }
    }
    return true;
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
      if (piece + 1 < file.layout().getPieceCount()) {
        scheduleVerification(new Verification(titleId, entry, file, piece + 1));
      } else {
        file.readManifest();
        entries.replace(titleId, entry, new Entry(entry.stamp(), file, State.INTACT));
      }
    } catch (ClosedByInterruptException | RejectedExecutionException e) {
      LOGGER.debug("The verification of title {} ends with the server", titleId);
    } catch (IOException e) {
      markDamaged(titleId, entry, e.toString());
    }
  }

  private void markDamaged(int titleId, Entry entry, String cause) {
    if (entry.state() != State.DAMAGED
        && entries.replace(titleId, entry, new Entry(entry.stamp(), entry.file(), State.DAMAGED))) {
      logDamage(titleId, cause);
    }
  }

  private void logDamage(int titleId, String cause) {
    LOGGER.error(
        "{} is unusable and is not reported; publish it again: {}",
        TitleFile.resolvePath(directory, titleId),
        cause);
  }
}
