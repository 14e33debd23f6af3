package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.content.StagedTitle;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes a title: copies and hashes it, registers it, then makes it visible to servers. */
public final class Publisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publisher.class);
  private static final double DEFAULT_BITS_PER_SECOND = 5e6;
  private static final int MAX_PIECE_DURATION_MS = 3_600_000;

  private Publisher() {}

  /** As {@link #publishPath}, for a file whose bitrate is known. */
  public static CatalogueEntry publishFile(
      AdminClient admin,
      Path file,
      Path contentDirectory,
      String name,
      int pieceBytes,
      double bitsPerSecond)
      throws IOException {
    return publishPath(
        admin, file, contentDirectory, name, pieceBytes, OptionalDouble.of(bitsPerSecond));
  }

  /**
   * Returns the title's entry. Repeating a call is harmless, and completes one that was interrupted
   * or repairs a damaged copy. A title keeps the piece length and pace of its first registration.
   *
   * @param path as for {@link TitleSource#readPath}
   * @param bitsPerSecond empty to take it from the playlists or the file
   */
  public static CatalogueEntry publishPath(
      AdminClient admin,
      Path path,
      Path contentDirectory,
      String name,
      int pieceBytes,
      OptionalDouble bitsPerSecond)
      throws IOException {
    // Everything that can be refused without the hash is refused before the copy.
    TitleRegistration.checkName(name);
    CatalogueEntry existing = findEntry(admin, name);
    TitleSource source =
        TitleSource.readPath(path, existing == null ? pieceBytes : existing.title().pieceBytes());
    if (existing != null && existing.title().byteCount() != source.layout().byteCount()) {
      throw describeConflict(name);
    }
    int durationMs = computePieceDurationMs(source, bitsPerSecond);
    try (StagedTitle staged = StagedTitle.stageTitle(source, contentDirectory)) {
      Manifest manifest = staged.getManifest();
      CatalogueEntry entry =
          existing != null
              ? existing
              : admin.registerTitle(
                  new TitleRegistration(
                      name, manifest.getDigest(), manifest.getByteCount(), pieceBytes, durationMs));
      if (!entry.manifestDigest().equals(manifest.getDigest())) {
        throw describeConflict(name);
      }
      staged.commit(entry.title().id());
      return entry;
    }
  }

  private static int computePieceDurationMs(TitleSource source, OptionalDouble givenBitsPerSecond)
      throws IOException {
    double pieceMillibits = source.layout().pieceBytes() * 8_000.0;
    if (givenBitsPerSecond.isPresent()) {
      long durationMs = Math.round(pieceMillibits / givenBitsPerSecond.getAsDouble());
      Arguments.checkRange("the duration of one piece in ms", durationMs, 1, MAX_PIECE_DURATION_MS);
      return (int) durationMs;
    }
    OptionalDouble bitsPerSecond = source.findBitsPerSecond();
    if (bitsPerSecond.isEmpty() && source.layout().getPieceCount() > 1) {
      LOGGER.warn(
          "The file's duration is unknown, so 5 Mbit/s is assumed. Pass --duration or --bitrate;"
              + " formats other than MP4 are read only if ffprobe is installed.");
    }
    long durationMs = Math.round(pieceMillibits / bitsPerSecond.orElse(DEFAULT_BITS_PER_SECOND));
    return Math.clamp(durationMs, 1, MAX_PIECE_DURATION_MS);
  }

  private static @Nullable CatalogueEntry findEntry(AdminClient admin, String name)
      throws IOException {
    try {
      return admin.getTitle(name);
    } catch (HttpError e) {
      if (e.getStatus() == 404) {
        return null;
      }
      throw e;
    }
  }

  private static IOException describeConflict(String name) {
    return new IOException(
        "the name '" + name + "' is already published with other content; choose another name");
  }
}
