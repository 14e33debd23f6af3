package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.FileMoves;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Creates and deletes the title files of a content directory on the catalogue's behalf. */
public final class TitleCopier {
  /** Copying leaves this much of the disk to others. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** Another server that shares the directory retries an interrupted copy well within this time. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  /** Returns one piece, which it has checked against the manifest. */
  @FunctionalInterface
  public interface PieceFetcher {
    byte[] fetchPiece(int piece) throws IOException, InterruptedException;
  }

  /** Runs before each write to a file that will end at {@code endOffset}. */
  @FunctionalInterface
  private interface SpaceCheck {
    void checkSpace(Path path, FileChannel file, long endOffset) throws IOException;
  }

  private final Path directory;

  private final LongSupplier usableBytes;

  public TitleCopier(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  TitleCopier(Path directory, LongSupplier usableBytes) {
    this.directory = directory;
    this.usableBytes = usableBytes;
  }

  public TitleRenamer createRenamer() {
    return new TitleRenamer(directory);
  }

  /** Returns whether the title's file has the entry's manifest, and not {@code damagedStamp}. */
  public boolean hasFile(CatalogueEntry entry, @Nullable FileStamp damagedStamp)
      throws IOException {
    return TitlePath.fromEntry(directory, entry).isUsable(damagedStamp);
  }

  /** Returns whether a copy of the title would replace or rename a file. */
  public boolean isPathUsed(int titleId) {
    return !Files.notExists(TitleFile.resolvePath(directory, titleId), LinkOption.NOFOLLOW_LINKS);
  }

  public void copyTitle(int titleId, Manifest manifest, PieceFetcher fetcher)
      throws IOException, InterruptedException {
    copyTitle(titleId, manifest, null, fetcher);
  }

  /**
   * Creates the title's file, keeping the intact pieces of an interrupted copy. A file with other
   * content is renamed. It does nothing while another server that shares the directory is copying
   * the title. A copy with {@code damagedStamp} is replaced, or repaired in place if a second one
   * does not fit.
   */
  public void copyTitle(
      int titleId, Manifest manifest, @Nullable FileStamp damagedStamp, PieceFetcher fetcher)
      throws IOException, InterruptedException {
    Path partialPath = resolvePartialPath(titleId);
    TitlePath target = TitlePath.fromManifest(directory, titleId, manifest);
    try (CopyLock lock = CopyLock.tryAcquire(directory, titleId)) {
      if (lock == null) {
        return;
      }
      if (target.isUsable(damagedStamp)) {
        Files.deleteIfExists(partialPath);
        return;
      }
      if (damagedStamp != null && !hasSpaceForCopy(manifest) && target.isRepairable(manifest)) {
        Files.deleteIfExists(partialPath);
        completeFile(target.path(), manifest, fetcher, lock, this::checkRepairSpace);
        return;
      }
      completeFile(partialPath, manifest, fetcher, lock, this::checkFreeSpace);
      TitlePath.Match match = target.classifyForRepair();
      lock.renewLock();
      target.replaceFile(partialPath, match);
      FileMoves.syncDirectory(directory);
    }
  }

  /**
   * Deletes the title's file, unless that holds other content, and its tree. Returns whether it
   * deleted the file.
   */
  public boolean deleteTitle(CatalogueEntry entry) throws IOException {
    boolean isDeleted = TitlePath.fromEntry(directory, entry).deleteCopy();
    if (isDeleted) {
      Files.deleteIfExists(StagedTree.resolvePath(directory, entry.manifestDigest()));
    }
    Path partialPath = resolvePartialPath(entry.title().id());
    if (Files.exists(partialPath) && !tryDeletePartialFile(entry.title().id())) {
      throw new IOException("another server is writing " + partialPath);
    }
    return isDeleted;
  }

  /** Quarantines the title's file if a read error keeps it from being identified. */
  public void quarantineUnreadableFile(CatalogueEntry entry) throws IOException {
    TitlePath title = TitlePath.fromEntry(directory, entry);
    if (title.classifyForRepair() == TitlePath.Match.UNKNOWN) {
      title.quarantineFile();
    }
  }

  /**
   * Deletes the files of interrupted copies that no server will resume, which would take the space
   * of later ones.
   *
   * @param isComplete whether the title's file has arrived in another way
   * @param isSelected whether this server copies the title
   */
  public void deleteOrphanedFiles(IntPredicate isComplete, IntPredicate isSelected)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.partial")) {
      for (Path path : paths) {
        Integer titleId = Ints.tryParse(MoreFiles.getNameWithoutExtension(path));
        boolean isIdle =
            path.toFile().lastModified() < Instant.now().minus(MAX_IDLE_TIME).toEpochMilli();
        if (titleId != null
            && (isComplete.test(titleId) || (isIdle && !isSelected.test(titleId)))) {
          tryDeletePartialFile(titleId);
        }
      }
    }
  }

  /** Returns false if a server is writing the file. */
  private boolean tryDeletePartialFile(int titleId) throws IOException {
    try (CopyLock lock = CopyLock.tryAcquire(directory, titleId)) {
      if (lock != null) {
        Files.deleteIfExists(resolvePartialPath(titleId));
      }
      return lock != null;
    }
  }

  private void completeFile(
      Path path, Manifest manifest, PieceFetcher fetcher, CopyLock lock, SpaceCheck spaceCheck)
      throws IOException, InterruptedException {
    long offset = getContentOffset(manifest);
    long endOffset = offset + manifest.getByteCount();
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      long storedBytes = file.size();
      for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
        int length = manifest.getPieceLength(piece);
        if (offset + length > storedBytes
            || !manifest.matchesPiece(
                piece, FileIo.readFully(file, offset, ByteBuffer.allocate(length)))) {
          spaceCheck.checkSpace(path, file, endOffset);
          FileIo.writeFully(file, offset, ByteBuffer.wrap(fetchPiece(fetcher, piece, lock)));
        }
        offset += length;
        lock.renewLock();
      }
      file.truncate(endOffset);
      TitleFile.sealFile(path, file, manifest);
    }
  }

  private static long getContentOffset(Manifest manifest) {
    return TitleFile.getContentOffset(Manifest.Layout.parseHeader(manifest.getEncoding()));
  }

  private boolean hasSpaceForCopy(Manifest manifest) {
    return usableBytes.getAsLong()
        >= getContentOffset(manifest) + manifest.getByteCount() + MIN_FREE_BYTES;
  }

  /** Only a truncated file grows. */
  private void checkRepairSpace(Path path, FileChannel file, long endOffset) throws IOException {
    long missingBytes = endOffset - file.size();
    if (missingBytes > 0 && usableBytes.getAsLong() < missingBytes + MIN_FREE_BYTES) {
      throw new IOException(
          "the repair of " + path + " needs " + (missingBytes + MIN_FREE_BYTES) + " bytes free");
    }
  }

  /**
   * Discards a copy whose remainder no longer fits, so that concurrent ones can finish. The monitor
   * keeps them from all yielding at once.
   */
  private synchronized void checkFreeSpace(Path partialPath, FileChannel file, long endOffset)
      throws IOException {
    if (usableBytes.getAsLong() < endOffset - file.size() + MIN_FREE_BYTES) {
      Files.delete(partialPath);
      file.truncate(0);
      throw new IOException(
          directory + " has less than " + (endOffset + MIN_FREE_BYTES) + " bytes free");
    }
  }

  private static byte[] fetchPiece(PieceFetcher fetcher, int piece, CopyLock lock)
      throws IOException, InterruptedException {
    Runnable renewalStopper = lock.startRenewals();
    try {
      return fetcher.fetchPiece(piece);
    } finally {
      renewalStopper.run();
    }
  }

  private Path resolvePartialPath(int titleId) {
    return CopyLock.resolvePartialPath(directory, titleId);
  }
}
