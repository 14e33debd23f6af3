package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TreeHeader;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.source.storage.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A title's tree on its way to the file {@code .DIGEST.tree}, which has the tree and then its
 * SHA-256. It is not synced, because a {@link TreeStore} rebuilds a damaged one.
 */
final class StagedTree implements AutoCloseable {
  static final int CHECKSUM_BYTES = Manifest.HASH_BYTES;

  private final Path directory;
  private final Path stagingPath;
  private final FileChannel file;
  private final TreeWriter writer;

  /** Creates a file whose name starts with {@code prefix}. */
  StagedTree(Path directory, String prefix, Manifest.Layout layout, @Nullable FileIndex index)
      throws IOException {
    this.directory = directory;
    stagingPath = directory.resolve(prefix + UUID.randomUUID() + ".staging");
    stagingPath.toFile().deleteOnExit();
    file = FileChannel.open(stagingPath, CREATE_NEW, WRITE);
    try {
      writer =
          new TreeWriter(layout, index, (offset, bytes) -> FileIo.writeFully(file, offset, bytes));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  static Path resolvePath(Path directory, String manifestDigest) {
    return directory.resolve("." + manifestDigest + ".tree");
  }

  /** Returns whether {@code path} has a tree of {@code manifestDigest}, and then its checksum. */
  static boolean isIntact(Path path, String manifestDigest) throws IOException {
    long treeBytes = Files.isRegularFile(path) ? Files.size(path) - CHECKSUM_BYTES : 0;
    ByteSource bytes = MoreFiles.asByteSource(path);
    return treeBytes > 0
        && Arrays.equals(
            HexFormat.of().parseHex(manifestDigest),
            bytes.slice(TreeHeader.MANIFEST_DIGEST_OFFSET, Manifest.HASH_BYTES).read())
        && Arrays.equals(
            computeChecksum(bytes.slice(0, treeBytes)),
            bytes.slice(treeBytes, CHECKSUM_BYTES).read());
  }

  /** Thread-safe. */
  void addPiece(int piece, ByteBuffer bytes) throws IOException {
    writer.addPiece(piece, bytes);
  }

  TreeRoot finishTree(String manifestDigest) throws IOException {
    TreeRoot root = writer.finishTree(manifestDigest);
    FileIo.writeFully(
        file, file.size(), ByteBuffer.wrap(computeChecksum(MoreFiles.asByteSource(stagingPath))));
    file.close();
    StagedTitle.inheritOwner(stagingPath, directory);
    return root;
  }

  /** Makes the finished tree visible to servers. */
  void commitTree(String manifestDigest) throws IOException {
    Files.move(stagingPath, resolvePath(directory, manifestDigest), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      Files.deleteIfExists(stagingPath);
    }
  }

  private static byte[] computeChecksum(ByteSource tree) throws IOException {
    return tree.hash(Hashing.sha256()).asBytes();
  }
}
