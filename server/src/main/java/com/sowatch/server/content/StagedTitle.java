package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.protocol.FileMoves;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A title that has been copied into a content directory and hashed, but that servers do not see
 * until {@link #commit} gives it its id. Closing it without a commit leaves nothing behind.
 */
public final class StagedTitle implements AutoCloseable {
  /** SHA-256 runs at about 1.5 GB/s a core, so a few threads saturate a disk. */
  private static final int MAX_THREAD_COUNT = 4;

  /** Syncing during the copy lets the disk work while the other threads hash. */
  private static final long SYNC_INTERVAL_BYTES = 128 << 20;

  private final Path contentDirectory;
  private final Path stagingPath;
  private final Manifest manifest;

  private StagedTitle(Path contentDirectory, Path stagingPath, Manifest manifest) {
    this.contentDirectory = contentDirectory;
    this.stagingPath = stagingPath;
    this.manifest = manifest;
  }

  /** Copies and hashes {@code inputFile} in one pass. */
  public static StagedTitle stageFile(Path inputFile, Path contentDirectory, int pieceBytes)
      throws IOException {
    BasicFileAttributes before = Files.readAttributes(inputFile, BasicFileAttributes.class);
    if (!before.isRegularFile() || before.size() == 0) {
      throw new IOException(inputFile + " is not a regular file with at least one byte");
    }
    Files.createDirectories(contentDirectory);
    Path stagingPath = contentDirectory.resolve(UUID.randomUUID() + ".staging");
    stagingPath.toFile().deleteOnExit();
    try (FileChannel input = FileChannel.open(inputFile);
        FileChannel output = FileChannel.open(stagingPath, CREATE_NEW, WRITE)) {
      Manifest manifest = copyPieces(input, output, before.size(), pieceBytes);
      if (input.size() != before.size()
          || !Files.getLastModifiedTime(inputFile).equals(before.lastModifiedTime())) {
        throw new IOException(inputFile + " changed while it was being read");
      }
      TitleFile.sealFile(stagingPath, manifest);
      return new StagedTitle(contentDirectory, stagingPath, manifest);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(stagingPath);
      throw e;
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  /**
   * Atomically makes this the directory's copy of the title. It replaces an earlier copy of the
   * same content, which repairs a damaged one, but never other content that is intact.
   */
  public void commit(int titleId) throws IOException {
    Path target = TitleFile.resolvePath(contentDirectory, titleId);
    if (hasOtherContent(target)) {
      throw new IOException(
          target + " holds other content; the content directory belongs to another cluster");
    }
    FileMoves.moveDurably(stagingPath, target);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(stagingPath);
  }

  private boolean hasOtherContent(Path target) {
    try {
      TitleFile existing = TitleFile.readHeader(target);
      return existing.isSealed()
          && !existing.readManifest().getDigest().equals(manifest.getDigest());
    } catch (IOException missingOrDamaged) {
      return false;
    }
  }

  private static Manifest copyPieces(
      FileChannel input, FileChannel output, long byteCount, int pieceBytes) throws IOException {
    long contentOffset = TitleFile.getContentOffset(new Manifest.Layout(byteCount, pieceBytes, 0));
    int pieceCount = (int) Math.ceilDiv(byteCount, pieceBytes);
    ByteBuffer hashes = ByteBuffer.allocate(pieceCount * Manifest.HASH_BYTES);
    // A shared counter keeps the reads nearly sequential.
    AtomicInteger nextPiece = new AtomicInteger();
    Runnable copier =
        () -> {
          ByteBuffer buffer = ByteBuffer.allocateDirect(pieceBytes);
          for (int piece; (piece = nextPiece.getAndIncrement()) < pieceCount; ) {
            long offset = (long) piece * pieceBytes;
            buffer.clear().limit((int) Math.min(pieceBytes, byteCount - offset));
            try {
              FileIo.readFully(input, offset, buffer);
              hashes.put(piece * Manifest.HASH_BYTES, Manifest.hashBytes(buffer));
              // The kernel serializes writes to one file too, but its waiters spin.
              synchronized (output) {
                FileIo.writeFully(output, contentOffset + offset, buffer);
              }
              if (offset / SYNC_INTERVAL_BYTES != (offset + pieceBytes) / SYNC_INTERVAL_BYTES) {
                output.force(false);
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    try {
      IntStream.range(0, Math.min(MAX_THREAD_COUNT, pieceCount))
          .parallel()
          .forEach(_ -> copier.run());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return Manifest.fromHashes(byteCount, pieceBytes, hashes.array());
  }
}
