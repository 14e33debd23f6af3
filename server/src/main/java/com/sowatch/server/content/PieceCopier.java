package com.sowatch.server.content;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.media.TitleSource;
import com.sowatch.server.media.TitleSource.Extent;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a title's content into its title file and hashes it, in one pass on a few threads. */
public final class PieceCopier {
  /** SHA-256 runs at about 1.5 GB/s a core, so a few threads saturate a disk. */
  private static final int MAX_THREAD_COUNT = 4;

  /** Syncing during the copy lets the disk work while the other threads hash. */
  private static final long SYNC_INTERVAL_BYTES = 128 << 20;

  private final Manifest.Layout layout;
  private final @Nullable FileChannel output;
  private final @Nullable StagedTree tree;
  private final NavigableMap<Long, Extent> extentsByEnd = new TreeMap<>();
  private final ByteBuffer hashes;

  /** A shared counter keeps the reads nearly sequential. */
  private final AtomicInteger nextPiece = new AtomicInteger();

  private PieceCopier(TitleSource source, @Nullable FileChannel output, @Nullable StagedTree tree) {
    this.tree = tree;
    this.output = output;
    layout = source.layout();
    source.extents().forEach(extent -> extentsByEnd.put(extent.getTitleEnd(), extent));
    hashes = ByteBuffer.allocate(layout.getPieceCount() * Manifest.HASH_BYTES);
  }

  /** Only hashes the content. */
  public static Manifest computeManifest(TitleSource source) throws IOException {
    return copyPieces(source, null, null);
  }

  static Manifest copyPieces(
      TitleSource source, @Nullable FileChannel output, @Nullable StagedTree tree)
      throws IOException {
    var copier = new PieceCopier(source, output, tree);
    Manifest.Layout layout = source.layout();
    try {
      IntStream.range(0, Math.min(MAX_THREAD_COUNT, layout.getPieceCount()))
          .parallel()
          .forEach(_ -> copier.copyRemainingPieces());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    for (Extent extent : source.extents()) {
      if (!FileStamp.readStamp(extent.file()).equals(extent.stamp())) {
        throw new IOException(extent.file() + " changed while it was being read");
      }
    }
    Manifest manifest =
        Manifest.fromHashes(
            layout.byteCount(), layout.pieceBytes(), copier.hashes.array(), source.index());
    if (source.expectedDigest() != null && !source.expectedDigest().equals(manifest.getDigest())) {
      throw new IOException(
          source.extents().getFirst().file()
              + " is damaged: its content differs from its manifest; use another server's copy");
    }
    return manifest;
  }

  private void copyRemainingPieces() {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(layout.getPieceLength(0)).asByteBuffer();
      for (int piece; (piece = nextPiece.getAndIncrement()) < layout.getPieceCount(); ) {
        copyPiece(piece, buffer.slice(0, layout.getPieceLength(piece)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void copyPiece(int piece, ByteBuffer buffer) throws IOException {
    long offset = (long) piece * layout.pieceBytes();
    readContent(offset, buffer);
    hashes.put(piece * Manifest.HASH_BYTES, Manifest.hashBytes(buffer));
    if (tree != null) {
      tree.addPiece(piece, buffer);
    }
    if (output == null) {
      return;
    }
    // The kernel serializes writes to one file too, but its waiters spin.
    synchronized (output) {
      FileIo.writeFully(output, TitleFile.getContentOffset(layout) + offset, buffer);
    }
    if (offset / SYNC_INTERVAL_BYTES != (offset + layout.pieceBytes()) / SYNC_INTERVAL_BYTES) {
      output.force(false);
    }
  }

  /** Padding only ever ends a piece. */
  private void readContent(long offset, ByteBuffer buffer) throws IOException {
    int filledCount = 0;
    for (Extent extent : extentsByEnd.tailMap(offset, false).values()) {
      long position = offset + filledCount;
      if (filledCount == buffer.capacity() || extent.titleOffset() > position) {
        break;
      }
      int length = (int) Math.min(buffer.capacity() - filledCount, extent.getTitleEnd() - position);
      try (FileChannel input = FileChannel.open(extent.file(), NOFOLLOW_LINKS)) {
        long fileOffset = extent.fileOffset() + position - extent.titleOffset();
        FileIo.readFully(input, fileOffset, buffer.slice(filledCount, length));
      }
      filledCount += length;
    }
    MemorySegment.ofBuffer(buffer).asSlice(filledCount).fill((byte) 0);
  }
}
