package com.sowatch.server.content;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path of a title's file, and the content that belongs there. Another cluster, or a lost
 * catalogue, may have used the same id, so only a proven copy of that content is ever destroyed.
 */
record TitlePath(Path path, String digest, long byteCount, int pieceBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TitlePath.class);

  /** What the file at the path holds. */
  enum Match {
    MISSING,
    /** The expected content, possibly damaged. */
    COPY,
    /** Another title, intact. */
    FOREIGN,
    /** Too damaged to tell. */
    UNKNOWN
  }

  private interface FileCheck {
    boolean test() throws IOException;
  }

  static TitlePath fromManifest(Path directory, int titleId, Manifest manifest) {
    return new TitlePath(
        TitleFile.resolvePath(directory, titleId),
        manifest.getDigest(),
        manifest.getByteCount(),
        manifest.getPieceBytes());
  }

  static TitlePath fromEntry(Path directory, CatalogueEntry entry) {
    Title title = entry.title();
    return new TitlePath(
        TitleFile.resolvePath(directory, title.id()),
        entry.manifestDigest(),
        title.byteCount(),
        title.pieceBytes());
  }

  TitlePath withPath(Path otherPath) {
    return new TitlePath(otherPath, digest, byteCount, pieceBytes);
  }

  /** Returns whether the file exists and has the expected manifest. */
  boolean hasManifest() throws IOException {
    return !Files.notExists(path)
        && passesCheck(() -> TitleFile.readHeader(path).readDigest().equals(digest));
  }

  /** May hash the whole file. Throws after a read error, which says nothing about the content. */
  Match classifyFile() throws IOException {
    if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      return Match.MISSING;
    }
    if (hasManifest()) {
      return Match.COPY;
    }
    if (!Files.isRegularFile(path)) {
      return Match.UNKNOWN;
    }
    if (passesCheck(this::hasContent)) {
      return Match.COPY;
    }
    return passesCheck(this::isIntact) ? Match.FOREIGN : Match.UNKNOWN;
  }

  /** As {@link #classifyFile}, except that an unreadable sector makes the file unknown. */
  Match classifyForRepair() throws IOException {
    try {
      return classifyFile();
    } catch (IOException e) {
      rethrowUnlessReadError(e);
      return Match.UNKNOWN;
    }
  }

  /** Returns whether the file is a damaged copy, and no link to a file elsewhere. */
  boolean isRepairable(Manifest manifest) throws IOException {
    if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      return false;
    }
    Match match = classifyForRepair();
    return match == Match.COPY || (match == Match.UNKNOWN && hasMostPieces(manifest));
  }

  /** Identifies a copy whose damage covers both its stored manifest and some pieces. */
  private boolean hasMostPieces(Manifest manifest) throws IOException {
    long offset = TitleFile.getContentOffset(Manifest.Layout.parseHeader(manifest.getEncoding()));
    if (Files.size(path) != offset + byteCount) {
      return false;
    }
    int matchCount = 0;
    try (FileChannel file = FileChannel.open(path)) {
      for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
        ByteBuffer buffer = ByteBuffer.allocate(manifest.getPieceLength(piece));
        if (manifest.matchesPiece(piece, FileIo.readFully(file, offset, buffer))) {
          matchCount++;
        }
        offset += buffer.capacity();
      }
    }
    return 2 * matchCount > manifest.getPieceCount();
  }

  /** Returns whether the file has a readable, expected manifest, and not {@code damagedStamp}. */
  boolean isUsable(@Nullable FileStamp damagedStamp) throws IOException {
    try {
      return hasManifest() && !FileStamp.readStamp(path).equals(damagedStamp);
    } catch (IOException e) {
      rethrowUnlessReadError(e);
      return false;
    }
  }

  private static void rethrowUnlessReadError(IOException failure) throws IOException {
    if (failure instanceof FileSystemException || failure instanceof ClosedChannelException) {
      throw failure;
    }
  }

  /**
   * Renames {@code source} to the path, which holds {@code match}. The caller syncs the directory.
   */
  void replaceFile(Path source, Match match) throws IOException {
    if (match == Match.FOREIGN || match == Match.UNKNOWN) {
      quarantineFile();
    }
    Files.move(source, path, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Deletes a copy of the content, and returns whether there was one. */
  boolean deleteCopy() throws IOException {
    Match match = classifyFile();
    if (match == Match.UNKNOWN) {
      quarantineFile();
    }
    return match == Match.COPY && Files.deleteIfExists(path);
  }

  /** Ignores the stored headers and hashes. The file's size gives the length of its file index. */
  private boolean hasContent() throws IOException {
    long indexOffset =
        TitleFile.getContentOffset(new Manifest.Layout(byteCount, pieceBytes, 1)) - 1;
    int indexBytes =
        Math.clamp(Files.size(path) - byteCount - indexOffset, 0, FileIndex.MAX_ENCODED_BYTES);
    var file = new TitleFile(path, new Manifest.Layout(byteCount, pieceBytes, indexBytes), false);
    return file.computeManifest().getDigest().equals(digest);
  }

  private boolean isIntact() throws IOException {
    TitleFile file = TitleFile.readHeader(path);
    return file.computeManifest().getDigest().equals(file.readDigest());
  }

  private static boolean passesCheck(FileCheck check) throws IOException {
    try {
      return check.test();
    } catch (TitleFile.FormatException _) {
      return false;
    }
  }

  void quarantineFile() throws IOException {
    Path target =
        path.resolveSibling(path.getFileName() + "." + UUID.randomUUID() + ".quarantined");
    Files.move(path, target);
    LOGGER.warn("{} did not have the manifest {}; renamed it to {}", path, digest, target);
  }
}
