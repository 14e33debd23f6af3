package com.sowatch.server.publishing;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.source.origin.OriginException;
import com.sowatch.source.storage.FileIo;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a title from an origin once, and keeps only its hashes and a sample. */
final class OriginHasher {
  /** Enough for 1 Gbit/s at a round trip of 100 ms. */
  private static final int CONCURRENT_PIECE_COUNT = 8;

  /** A container's duration is within this distance of the file's start or end. */
  private static final long SAMPLE_BYTES = 32 << 20;

  /** {@code tree} is null if the title needs none. */
  record Result(Manifest manifest, @Nullable TreeRoot tree) {}

  private OriginHasher() {}

  /**
   * Hashes the title of {@code layout} and {@code index}, which is null for a single file.
   *
   * @param treeFile gets the tree in the form of a {@link MetadataFile}
   * @param sampleFile gets the start and the end of a single file, with a hole between them
   * @param listener gets the length of each piece that is hashed
   */
  static Result hashTitle(
      OriginReader reader,
      Manifest.Layout layout,
      @Nullable FileIndex index,
      Path treeFile,
      Path sampleFile,
      IntConsumer listener)
      throws IOException {
    OriginFiles files =
        index == null ? OriginFiles.forSingleFile(layout.byteCount()) : index.listOriginFiles();
    ByteBuffer hashes = ByteBuffer.allocate(layout.getPieceCount() * Manifest.HASH_BYTES);
    var nextPiece = new AtomicInteger();
    try (FileChannel tree = FileChannel.open(treeFile, StandardOpenOption.WRITE);
        FileChannel sample = FileChannel.open(sampleFile, StandardOpenOption.WRITE)) {
      TreeWriter writer =
          TreeWriter.needsTree(layout.pieceBytes())
              ? new TreeWriter(
                  layout, index, (offset, bytes) -> FileIo.writeFully(tree, offset, bytes))
              : null;
      runConcurrently(() -> {
        for (int piece; (piece = nextPiece.getAndIncrement()) < layout.getPieceCount(); ) {
          long offset = (long) piece * layout.pieceBytes();
          ByteBuffer bytes =
              ByteBuffer.wrap(reader.readRange(files, offset, layout.getPieceLength(piece)));
          hashes.put(piece * Manifest.HASH_BYTES, Manifest.hashBytes(bytes));
          if (writer != null) {
            writer.addPiece(piece, bytes);
          }
          if (index == null
              && Math.min(offset, layout.byteCount() - offset - bytes.limit()) < SAMPLE_BYTES) {
            FileIo.writeFully(sample, offset, bytes);
          }
          listener.accept(bytes.limit());
        }
        return true;
      });
      Manifest manifest =
          Manifest.fromHashes(layout.byteCount(), layout.pieceBytes(), hashes.array(), index);
      if (writer == null) {
        return new Result(manifest, null);
      }
      TreeRoot root = writer.finishTree(manifest.getDigest());
      byte[] checksum = MoreFiles.asByteSource(treeFile).hash(Hashing.sha256()).asBytes();
      FileIo.writeFully(tree, tree.size(), ByteBuffer.wrap(checksum));
      return new Result(manifest, root);
    }
  }

  /**
   * Reads the files again that viewers request by other URLs than players, since they ignore the
   * playlists' queries and redirects. {@code reader} is the one that hashed the title.
   */
  static void checkViewerUrls(OriginReader reader, Manifest manifest) throws IOException {
    OriginReader viewer = reader.withoutPlayerUrls();
    OriginFiles files = manifest.listOriginFiles();
    var nextPiece = new AtomicInteger();
    runConcurrently(() -> {
      for (int piece; (piece = nextPiece.getAndIncrement()) < manifest.getPieceCount(); ) {
        long offset = (long) piece * manifest.getPieceBytes();
        List<String> paths =
            files.selectRange(offset, offset + manifest.getPieceLength(piece)).files().stream()
                .map(OriginFiles.Extent::path)
                .filter(reader::hasPlayerUrl)
                .toList();
        try {
          if (!paths.isEmpty()) {
            var _ = viewer.readPiece(manifest, files, piece);
          }
        } catch (OriginException e) {
          throw e.getFault() == OriginException.Fault.UNAVAILABLE
              ? e
              : describeUrlDependence(paths, e);
        }
      }
      return true;
    });
  }

  private static IOException describeUrlDependence(List<String> paths, OriginException cause) {
    return new IOException(
        ("'%s'%s is not the same without the query in its playlist, with the published URL's query,"
             + " or without its playlist's redirect, as viewers request it (%s); give each file a"
             + " path of its own, and put only a token in the published URL")
            .formatted(
                paths.getFirst(),
                paths.size() > 1 ? " or one of the next " + (paths.size() - 1) + " files" : "",
                cause.getMessage()),
        cause);
  }

  /** Ends at the first failure. */
  private static void runConcurrently(Callable<Boolean> task) throws IOException {
    ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try {
      var results = new ExecutorCompletionService<Boolean>(executor);
      for (int index = 0; index < CONCURRENT_PIECE_COUNT; index++) {
        var _ = results.submit(task);
      }
      for (int index = 0; index < CONCURRENT_PIECE_COUNT; index++) {
        var _ = Publisher.awaitResult(results.take());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while publishing");
    } finally {
      executor.shutdownNow();
    }
  }
}
