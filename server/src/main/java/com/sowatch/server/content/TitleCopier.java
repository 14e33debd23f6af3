package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.FileMoves;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates and deletes the title files of a content directory on the catalogue's behalf. */
public final class TitleCopier {
  /** Copying leaves this much of the disk to others. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** Another server that shares the directory retries an interrupted copy well within this time. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  /** Time for an operator to notice that a deletion came from another cluster. */
  private static final Duration DELETED_FILE_RETENTION = Duration.ofDays(7);

  private static final Pattern RETAINED_NAME =
      Pattern.compile("(\\d{1,7})\\.title\\.(\\d{1,18})\\.deleted");

  /** Returns one piece, which it has checked against the manifest. */
  @FunctionalInterface
  public interface PieceFetcher {
    byte[] fetchPiece(int piece) throws IOException, InterruptedException;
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

  /** Returns whether the title's file has the entry's manifest, and not {@code damagedStamp}. */
  public boolean hasFile(CatalogueEntry entry, @Nullable FileStamp damagedStamp)
      throws IOException {
    return TitlePath.fromEntry(directory, entry).isUsable(damagedStamp);
  }

  public void copyTitle(int titleId, Manifest manifest, PieceFetcher fetcher)
      throws IOException, InterruptedException {
    copyTitle(titleId, manifest, null, fetcher);
  }

  /**
   * Creates the title's file, keeping the intact pieces of an interrupted copy. A file with other
   * content is renamed. It does nothing while another server that shares the directory is copying
   * the title. A copy with {@code damagedStamp} is replaced.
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
      completeFile(partialPath, manifest, fetcher, lock);
      TitlePath.Match match = target.classifyForRepair();
      lock.renewLock();
      target.replaceFile(partialPath, match);
      FileMoves.syncDirectory(directory);
    }
  }

  /** Deletes the title's file, unless that holds other content. Returns whether it did. */
  public boolean deleteTitle(CatalogueEntry entry) throws IOException {
    boolean isDeleted = TitlePath.fromEntry(directory, entry).deleteCopy();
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

  /** Renames the title's file, unless that holds other content. Returns its new path, or null. */
  public @Nullable Path retainTitle(CatalogueEntry entry, Instant now) throws IOException {
    TitlePath title = TitlePath.fromEntry(directory, entry);
    long expiryEpochSecond = now.plus(DELETED_FILE_RETENTION).getEpochSecond();
    String name = title.path().getFileName() + "." + expiryEpochSecond + ".deleted";
    return title.classifyFile() == TitlePath.Match.COPY
        ? Files.move(title.path(), directory.resolve(name))
        : null;
  }

  /**
   * Renames each file of {@link #retainTitle} back if its title was revived, or else deletes it
   * once its retention has ended.
   */
  public void updateRetainedFiles(Instant now, IntFunction<@Nullable TitleRecord> records)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.deleted")) {
      for (Path path : paths) {
        Matcher name = RETAINED_NAME.matcher(path.getFileName().toString());
        if (name.matches()
            && !restoreFile(path, records.apply(Integer.parseInt(name.group(1))))
            && Long.parseLong(name.group(2)) <= now.getEpochSecond()) {
          Files.deleteIfExists(path);
        }
      }
    }
  }

  private boolean restoreFile(Path path, @Nullable TitleRecord record) throws IOException {
    if (record == null || record.state() == TitleRecord.State.DELETED) {
      return false;
    }
    TitlePath title = TitlePath.fromEntry(directory, record.entry());
    boolean isMissingCopy = Files.notExists(title.path()) && title.withPath(path).hasManifest();
    if (isMissingCopy) {
      Files.move(path, title.path());
    }
    return isMissingCopy;
  }

  /** Returns the titles' files, also quarantined ones, by the id in their names. */
  public ListMultimap<String, Path> listFilesById() throws IOException {
    ListMultimap<String, Path> pathsById = ArrayListMultimap.create();
    try (var paths = Files.newDirectoryStream(directory, "*.{title,title.*.quarantined}")) {
      paths.forEach(path -> pathsById.put(path.getFileName().toString().split("\\.", 2)[0], path));
    }
    return pathsById;
  }

  /**
   * Makes {@code path}, a file of {@code formerId}, that of a renumbered title, if it has the
   * content that the title lacks. Returns false while a server is writing a file of that id.
   *
   * @param formerRecord the title that has {@code formerId} now
   */
  public boolean adoptFile(
      Path path, CatalogueEntry entry, int formerId, @Nullable TitleRecord formerRecord)
      throws IOException {
    try (CopyLock lock = CopyLock.tryAcquire(directory, formerId)) {
      if (lock != null) {
        renameFile(path, entry, formerRecord);
      }
      return lock != null;
    }
  }

  private void renameFile(Path path, CatalogueEntry entry, @Nullable TitleRecord originalRecord)
      throws IOException {
    TitlePath target = TitlePath.fromEntry(directory, entry);
    if (!target.withPath(path).hasManifest() || target.hasManifest()) {
      return;
    }
    Path source = path;
    if (originalRecord != null
        && originalRecord.state() != TitleRecord.State.DELETED
        && originalRecord.entry().manifestDigest().equals(target.digest())) {
      source = directory.resolve(entry.title().id() + ".link"); // Both titles need the file.
      Files.deleteIfExists(source);
      Files.createLink(source, path);
    }
    target.replaceFile(source, target.classifyFile());
    FileMoves.syncDirectory(directory);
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
      Path partialPath, Manifest manifest, PieceFetcher fetcher, CopyLock lock)
      throws IOException, InterruptedException {
    long offset = TitleFile.getContentOffset(Manifest.Layout.parseHeader(manifest.getEncoding()));
    long endOffset = offset + manifest.getByteCount();
    try (FileChannel file = FileChannel.open(partialPath, CREATE, READ, WRITE)) {
      long storedBytes = file.size();
      for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
        int length = manifest.getPieceLength(piece);
        if (offset + length > storedBytes
            || !manifest.matchesPiece(
                piece, FileIo.readFully(file, offset, ByteBuffer.allocate(length)))) {
          checkFreeSpace(partialPath, file, endOffset);
          FileIo.writeFully(file, offset, ByteBuffer.wrap(fetcher.fetchPiece(piece)));
        }
        offset += length;
        lock.renewLock();
      }
      file.truncate(endOffset);
      TitleFile.sealFile(partialPath, file, manifest);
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

  private Path resolvePartialPath(int titleId) {
    return CopyLock.resolvePartialPath(directory, titleId);
  }
}
