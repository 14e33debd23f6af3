package com.sowatch.server.publishing;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.MetadataClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.media.OriginPackage;
import com.sowatch.server.media.TitleSource;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.source.origin.HostPolicy;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one title that stays on its origins: hashes it, gives the trackers its manifest and
 * tree, and registers it. Repeating that with other origins moves the title.
 */
public final class OriginPublisher implements AutoCloseable {
  static final int ATTEMPT_COUNT = 4;

  /** Gets the progress of hashing, on any thread. */
  @FunctionalInterface
  public interface Listener {
    void onProgress(long hashedBytes, long totalBytes);
  }

  private final AdminClient admin;
  private final OriginClient client;
  private final List<OriginReader> readers;

  /**
   * {@code origins} are read with the signatures of {@code signer}. The first supplies the content.
   */
  public OriginPublisher(
      AdminClient admin,
      TitleOrigins origins,
      OriginSigner signer,
      OriginClient.Settings settings) {
    this.admin = admin;
    client = new OriginClient(HostPolicy.forOrigins(origins), settings);
    readers =
        origins.urls().stream()
            .map(url -> OriginReader.forPublisher(client, url, signer, ATTEMPT_COUNT))
            .toList();
  }

  /** Returns the length of a single file. */
  public long readByteCount() throws IOException {
    return OriginPackage.inspectSingleFile(readers.getFirst());
  }

  /**
   * Returns once the title is durable.
   *
   * @param request its path only names the title's file in messages
   * @param storedOrigins what viewers get
   * @param replacedRetention as for a {@link Publisher}
   */
  public Publisher.Result publishTitle(
      PublishRequest request,
      TitleOrigins storedOrigins,
      @Nullable Duration replacedRetention,
      Listener listener)
      throws IOException {
    TitleRegistration.checkName(request.name());
    Optional<TitleRecord> current =
        admin.listTitleRecords(request.name(), () -> {}).stream()
            .filter(TitleRecord::isCurrent)
            .findAny();
    CatalogueEntry existing = current.map(TitleRecord::entry).orElse(null);
    Path treeFile = createTemporaryFile();
    Path sampleFile = createTemporaryFile();
    try {
      boolean isQueryPrivate =
          !Objects.equals(
              readers.getFirst().getUrl().getRawQuery(),
              storedOrigins.urls().getFirst().getRawQuery());
      TitleSource source =
          readSource(request.choosePieceBytes(existing), isQueryPrivate, sampleFile);
      var _ = request.findPieceDurationMs(source);
      String difference =
          existing == null ? null : request.findDifference(source, existing.title());
      if (difference != null && replacedRetention == null) {
        throw request.describeConflict(difference);
      }
      var hashedBytes = new AtomicLong();
      OriginHasher.Result hashes =
          OriginHasher.hashTitle(
              readers.getFirst(),
              source.layout(),
              source.index(),
              treeFile,
              sampleFile,
              byteCount ->
                  listener.onProgress(
                      hashedBytes.addAndGet(byteCount), source.layout().byteCount()));
      Manifest manifest = hashes.manifest();
      CatalogueEntry unchanged =
          existing != null
                  && difference == null
                  && existing.manifestDigest().equals(manifest.getDigest())
              ? existing
              : null;
      if (existing != null && unchanged == null && replacedRetention == null) {
        throw request.describeConflict("other content");
      }
      OriginHasher.checkViewerUrls(readers.getFirst(), manifest);
      checkOrigins(manifest);
      storeMetadata(manifest, hashes.tree() == null ? null : treeFile);
      var registration =
          new TitleRegistration(
              request.name(),
              manifest.getDigest(),
              manifest.getByteCount(),
              manifest.getPieceBytes(),
              unchanged != null
                  ? unchanged.title().pieceDurationMs()
                  : request.computePieceDurationMs(source, new AtomicBoolean()));
      CatalogueEntry entry =
          admin
              .registerTitles(
                  new RegistrationBatch(
                      List.of(registration),
                      replacedRetention == null ? null : (int) replacedRetention.toSeconds(),
                      hashes.tree() == null
                          ? Map.of()
                          : Map.of(manifest.getDigest(), hashes.tree()),
                      Map.of(request.name(), storedOrigins)))
              .getFirst();
      if (!TitleRegistration.fromEntry(entry).withName(request.name()).equals(registration)) {
        throw request.describeConflict("other content");
      }
      return new Publisher.Result(
          entry, true, current.filter(record -> !record.isAvailable()).isPresent());
    } finally {
      Files.deleteIfExists(treeFile);
      Files.deleteIfExists(sampleFile);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** A single file's extent is its sample, which has its duration once it is hashed. */
  private TitleSource readSource(int pieceBytes, boolean isQueryPrivate, Path sampleFile)
      throws IOException {
    if (OriginPackage.isPackage(readers.getFirst().getUrl())) {
      FileIndex index = OriginPackage.readIndex(readers.getFirst(), pieceBytes, isQueryPrivate);
      return new TitleSource(index.computeLayout(pieceBytes), List.of(), index);
    }
    long byteCount = readByteCount();
    var sample = new TitleSource.Extent(sampleFile, FileStamp.readStamp(sampleFile), 0, 0);
    return new TitleSource(new Manifest.Layout(byteCount, pieceBytes, 0), List.of(sample), null);
  }

  /**
   * Reads the first and the last piece again, which finds a title that was replaced while it was
   * read. A mirror must also have the start of each track. Viewers verify the rest.
   */
  private void checkOrigins(Manifest manifest) throws IOException {
    OriginFiles files = manifest.listOriginFiles();
    Set<Integer> pieces = new TreeSet<>(List.of(0, manifest.getPieceCount() - 1));
    for (OriginReader reader : readers) {
      for (int piece : pieces) {
        var _ = reader.readPiece(manifest, files, piece);
      }
      manifest.getTracks().forEach(track -> pieces.add(track.firstPiece()));
    }
  }

  private void storeMetadata(Manifest manifest, @Nullable Path treeFile) throws IOException {
    var metadata = new MetadataClient(admin);
    ByteBuffer compressed = manifest.compressEncoding();
    byte[] bytes = new byte[compressed.remaining()];
    compressed.get(bytes);
    metadata.storeFile(
        MetadataFile.forManifest(manifest.getDigest()), BodyPublishers.ofByteArray(bytes));
    if (treeFile != null) {
      metadata.storeFile(
          MetadataFile.forTree(manifest.getDigest()), BodyPublishers.ofFile(treeFile));
    }
  }

  static Path createTemporaryFile() throws IOException {
    Path file = Files.createTempFile("sowatch-publish-", ".tmp");
    file.toFile().deleteOnExit();
    return file;
  }
}
