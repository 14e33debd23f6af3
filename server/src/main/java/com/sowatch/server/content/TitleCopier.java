package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.FileMoves;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Creates and deletes the title files of a content directory on the catalogue's behalf. */
public final class TitleCopier {
  /** Copying leaves this much of the disk to others. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** Returns one piece, which it has checked against the manifest. */
  @FunctionalInterface
  public interface PieceFetcher {
    byte[] fetchPiece(int piece) throws IOException, InterruptedException;
  }

  private final Path directory;

  public TitleCopier(Path directory) {
    this.directory = directory;
  }

  public boolean hasFile(int titleId) {
    return Files.exists(TitleFile.resolvePath(directory, titleId));
  }

  /**
   * Creates the title's file, keeping the intact pieces of an interrupted copy. It does nothing
   * while another server that shares the directory is copying the title.
   */
  public void copyTitle(int titleId, Manifest manifest, PieceFetcher fetcher)
      throws IOException, InterruptedException {
    Path partialPath = resolvePartialPath(titleId);
    long offset = TitleFile.getContentOffset(Manifest.Layout.parseHeader(manifest.getEncoding()));
    try (FileChannel file = FileChannel.open(partialPath, CREATE, READ, WRITE)) {
      if (file.tryLock() == null) {
        return;
      }
      if (hasFile(titleId)) {
        // Another server has finished since the caller checked, so this may be its renamed file.
        Files.deleteIfExists(partialPath);
        return;
      }
      long storedBytes = file.size();
      long neededBytes = offset + manifest.getByteCount() - storedBytes + MIN_FREE_BYTES;
      if (directory.toFile().getUsableSpace() < neededBytes) {
        throw new IOException(directory + " has less than " + neededBytes + " bytes free");
      }
      for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
        int length = manifest.getPieceLength(piece);
        if (offset + length > storedBytes
            || !manifest.matchesPiece(
                piece, FileIo.readFully(file, offset, ByteBuffer.allocate(length)))) {
          FileIo.writeFully(file, offset, ByteBuffer.wrap(fetcher.fetchPiece(piece)));
        }
        offset += length;
      }
      file.truncate(offset);
      TitleFile.sealFile(partialPath, file, manifest);
      FileMoves.moveDurably(partialPath, TitleFile.resolvePath(directory, titleId));
    }
  }

  /** Deletes the title's file, unless that holds other content. Returns whether it did. */
  public boolean deleteTitle(CatalogueEntry entry) throws IOException {
    Files.deleteIfExists(resolvePartialPath(entry.title().id()));
    Path path = TitleFile.resolvePath(directory, entry.title().id());
    try {
      return TitleFile.readHeader(path).readManifest().getDigest().equals(entry.manifestDigest())
          && Files.deleteIfExists(path);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private Path resolvePartialPath(int titleId) {
    return directory.resolve(titleId + ".partial");
  }
}
