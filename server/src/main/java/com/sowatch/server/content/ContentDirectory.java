package com.sowatch.server.content;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.storage.FileStamp;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's read-only view of its title files. A title is reported only while its file is sealed
 * or has been hashed in full, and no piece has failed since. The intact pieces of a damaged title
 * are still served. Thread-safe.
 */
public final class ContentDirectory implements PieceStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentDirectory.class);

  private enum State {
    UNVERIFIED,
    INTACT,
    DAMAGED
  }

  /** One version of a file. {@code file} is null if its header is unusable. */
  private record Entry(FileStamp stamp, @Nullable TitleFile file, State state) {}

  private final Path directory;
  private final Executor verifier;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

  /**
   * Creates a view that is empty until the first {@link #scanFiles}.
   *
   * @param verifier hashes the files that are not sealed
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
    TitleFile file = findFile(titleId);
    return file == null ? null : file.manifest();
  }

  @Override
  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    TitleFile file = findFile(titleId);
    return file == null || piece >= file.manifest().getPieceCount()
        ? null
        : file.locatePiece(piece);
  }

  @Override
  public void onPieceDamaged(int titleId, int piece) {
    Entry entry = entries.get(titleId);
    if (entry != null && entry.state() != State.DAMAGED) {
      markDamaged(titleId, entry, "piece " + piece + " does not match the manifest");
    }
  }

  private @Nullable TitleFile findFile(int titleId) {
    Entry entry = entries.get(titleId);
    return entry == null ? null : entry.file();
  }

  /** Returns false if the file no longer exists. */
  private boolean refreshEntry(int titleId, Path path) throws IOException {
    FileStamp stamp;
    try {
      stamp = FileStamp.readStamp(path);
    } catch (NoSuchFileException e) {
      return false;
    }
    Entry known = entries.get(titleId);
    if (known != null && known.stamp().equals(stamp)) {
      return true;
    }
    try {
      TitleFile file = TitleFile.readHeader(path);
      Entry entry = new Entry(stamp, file, file.isSealed() ? State.INTACT : State.UNVERIFIED);
      entries.put(titleId, entry);
      if (!file.isSealed()) {
        verifier.execute(() -> verifyFile(titleId, entry, file));
      }
    } catch (IOException e) {
      Entry entry = new Entry(stamp, null, State.UNVERIFIED);
      entries.put(titleId, entry);
      markDamaged(titleId, entry, e.toString());
    }
    return true;
  }

  private void verifyFile(int titleId, Entry entry, TitleFile file) {
    try {
      for (int piece = 0; piece < file.manifest().getPieceCount(); piece++) {
        if (!entry.equals(entries.get(titleId))) {
          return;
        }
        file.locatePiece(piece).readVerifiedBytes();
      }
      entries.replace(titleId, entry, new Entry(entry.stamp(), file, State.INTACT));
    } catch (ClosedByInterruptException e) {
      LOGGER.debug("The verification of title {} was interrupted", titleId);
    } catch (IOException e) {
      markDamaged(titleId, entry, e.toString());
    }
  }

  private void markDamaged(int titleId, Entry entry, String cause) {
    if (entries.replace(titleId, entry, new Entry(entry.stamp(), entry.file(), State.DAMAGED))) {
      LOGGER.error(
          "{} is unusable and is not reported; publish it again: {}",
          TitleFile.resolvePath(directory, titleId),
          cause);
    }
  }
}
