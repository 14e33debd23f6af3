package com.sowatch.lab.bytes;

import com.google.common.primitives.Bytes;
import com.sowatch.admin.AdminClient;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * A run's titles. Every server's title file and every viewer's piece file is a hard link to one
 * copy, since hundreds of separate caches would fill the machine.
 */
final class Content {
  private final Path directory;
  private final Map<PieceId, ByteBuffer> mappedPieces = new ConcurrentHashMap<>();
  private final Map<Integer, Manifest> manifests = new HashMap<>();
  private final Map<Integer, Manifest> corruptManifests = new HashMap<>();

  /** Opens what {@link #publishTitles} created. */
  Content(RunFiles files, World world) throws IOException {
    directory = files.getMemoryDirectory();
    for (int titleId = 0; titleId < world.scenario().catalogue().titles(); titleId++) {
      Title title = world.titles().getTitle(titleId);
      manifests.put(
          titleId,
          Manifest.decode(Files.readAllBytes(resolveTitleFile(directory, titleId, "manifest"))));
      byte[] zeroHash = Manifest.hashBytes(ByteBuffer.allocate(title.pieceBytes()));
      corruptManifests.put(
          titleId,
          Manifest.fromHashes(
              title.byteCount(),
              title.pieceBytes(),
              Bytes.concat(
                  Collections.nCopies(title.getPieceCount(), zeroHash).toArray(byte[][]::new))));
    }
  }

  static String getTitleName(int titleId) {
    return "title-" + titleId;
  }

  /** Generates random titles, and publishes them in order of id. */
  static void publishTitles(RunFiles files, World world, AdminClient admin) throws IOException {
    Path directory = files.getMemoryDirectory();
    Files.write(directory.resolve("zeros"), new byte[Title.MAX_PIECE_BYTES]);
    for (int titleId = 0; titleId < world.scenario().catalogue().titles(); titleId++) {
      Title title = world.titles().getTitle(titleId);
      Path sourceFile = directory.resolve(getTitleName(titleId));
      generateTitle(title, world.seeds().createRandom("content", titleId), directory, sourceFile);
      Title published =
          Publisher.publishFile(
                  admin,
                  sourceFile,
                  resolveTitleFile(directory, titleId, "published"),
                  getTitleName(titleId),
                  title.pieceBytes(),
                  title.computeBitsPerSecond())
              .title();
      Files.delete(sourceFile);
      if (!published.equals(title)) {
        throw new IOException("the trackers registered " + published + "; expected " + title);
      }
    }
  }

  /** Creates a server's content directory. */
  void fillContentDirectory(Path contentDirectory, BitSet titleIds) throws IOException {
    Files.createDirectories(contentDirectory);
    for (int titleId : titleIds.stream().toArray()) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(resolveTitleFile(directory, titleId, "published"))) {
        for (Path file : files) {
          Files.createLink(contentDirectory.resolve(file.getFileName()), file);
        }
      }
    }
  }

  /** Creates a viewer's state directory, with {@code runs} in its cache. Returns the cache. */
  PieceCache fillStateDirectory(Path stateDirectory, List<Session.Run> runs) throws IOException {
    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      var cache = new PieceCache(state.getCacheDirectory());
      for (Session.Run run : runs) {
        if (cache.findManifest(run.titleId()) == null) {
          cache.storeManifest(run.titleId(), Objects.requireNonNull(manifests.get(run.titleId())));
        }
        for (int piece = run.start(); piece < run.end(); piece++) {
          linkPiece(cache, new PieceId(run.titleId(), piece));
        }
      }
      return cache;
    }
  }

  /** Creates or replaces a piece's file in {@code cache} as a link to the shared copy. */
  void linkPiece(PieceCache cache, PieceId id) throws IOException {
    Path file = cache.resolvePiece(id);
    Path link = Files.createLink(file.resolveSibling("link"), resolvePiece(directory, id));
    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
    // Renaming a link onto another link to the same file leaves both.
    Files.deleteIfExists(link);
  }

  /** Compares a part of a piece with the generated bytes, without relying on any hash. */
  boolean matchesPiece(PieceId id, byte[] bytes, int offset, int length) {
    return length == 0
        || mappedPieces
            .computeIfAbsent(id, this::mapPiece)
            .slice(offset, length)
            .equals(ByteBuffer.wrap(bytes, offset, length));
  }

  /** Returns zeros in place of a piece, with a manifest under which a source will upload them. */
  StoredPiece getCorruptPiece(int titleId, int piece) {
    return new StoredPiece(
        Objects.requireNonNull(corruptManifests.get(titleId)),
        piece,
        directory.resolve("zeros"),
        0);
  }

  private ByteBuffer mapPiece(PieceId id) {
    try (FileChannel file = FileChannel.open(resolvePiece(directory, id))) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void generateTitle(
      Title title, RandomGenerator random, Path directory, Path sourceFile) throws IOException {
    Files.createDirectories(resolveTitleFile(directory, title.id(), "published"));
    ByteBuffer hashes = ByteBuffer.allocate(title.getPieceCount() * Manifest.HASH_BYTES);
    byte[] bytes = new byte[title.pieceBytes()];
    try (OutputStream output = Files.newOutputStream(sourceFile)) {
      for (int piece = 0; piece < title.getPieceCount(); piece++) {
        random.nextBytes(bytes);
        output.write(bytes);
        hashes.put(Manifest.hashBytes(ByteBuffer.wrap(bytes)));
        // A cache orders the pieces that it finds by time, then by index.
        Files.setLastModifiedTime(
            Files.write(resolvePiece(directory, new PieceId(title.id(), piece)), bytes),
            FileTime.fromMillis(0));
      }
    }
    ByteBuffer encoding =
        Manifest.fromHashes(title.byteCount(), title.pieceBytes(), hashes.array()).getEncoding();
    try (FileChannel file =
        FileChannel.open(
            resolveTitleFile(directory, title.id(), "manifest"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      FileIo.writeFully(file, 0, encoding);
    }
  }

  private static Path resolvePiece(Path directory, PieceId id) {
    return resolveTitleFile(directory, id.titleId(), Integer.toString(id.piece()));
  }

  private static Path resolveTitleFile(Path directory, int titleId, String name) {
    return directory.resolve("titles", Integer.toString(titleId), name);
  }
}
