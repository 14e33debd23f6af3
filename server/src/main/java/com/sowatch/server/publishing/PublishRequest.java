package com.sowatch.server.publishing;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.server.content.TitleFileSource;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One title to publish. An empty setting keeps the value of the name's earlier title.
 *
 * @param path a server's title file, or as for {@link TitleSource#readPath}
 * @param bitsPerSecond empty to take it from the playlists or the file
 */
public record PublishRequest(
    Path path, String name, OptionalInt pieceBytes, OptionalDouble bitsPerSecond) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PublishRequest.class);
  private static final double DEFAULT_BITS_PER_SECOND = 5e6;

  PublishRequest withName(String newName) {
    return new PublishRequest(path, newName, pieceBytes, bitsPerSecond);
  }

  TitleSource readSource(@Nullable CatalogueEntry existing) throws IOException {
    if (TitleFileSource.isTitleFile(path)) {
      return TitleFileSource.readSource(path, pieceBytes);
    }
    return TitleSource.readPath(path, choosePieceBytes(existing));
  }

  int choosePieceBytes(@Nullable CatalogueEntry existing) {
    return pieceBytes.orElse(
        existing == null ? Title.DEFAULT_PIECE_BYTES : existing.title().pieceBytes());
  }

  /** Returns the duration of one piece at {@link #bitsPerSecond}, if that is given. */
  OptionalInt findPieceDurationMs(TitleSource source) {
    if (bitsPerSecond.isEmpty()) {
      return OptionalInt.empty();
    }
    long durationMs =
        Math.round(source.layout().pieceBytes() * 8_000.0 / bitsPerSecond.getAsDouble());
    Arguments.checkRange(
        "the duration of one piece in ms", durationMs, 1, Title.MAX_PIECE_DURATION_MS);
    return OptionalInt.of((int) durationMs);
  }

  /** Warns of an unknown duration unless {@code hasWarned}, which it then sets. */
  int computePieceDurationMs(TitleSource source, AtomicBoolean hasWarned) throws IOException {
    OptionalInt givenMs = findPieceDurationMs(source);
    if (givenMs.isPresent()) {
      return givenMs.getAsInt();
    }
    OptionalDouble measured = source.findBitsPerSecond();
    if (measured.isEmpty() && source.layout().getPieceCount() > 1 && !hasWarned.getAndSet(true)) {
      LOGGER.warn(
          "The duration of {} is unknown, so 5 Mbit/s is assumed for it and for any like it. Pass"
              + " --duration or --bitrate; formats other than MP4 are read only if ffprobe is"
              + " installed.",
          path);
    }
    double pieceMillibits = source.layout().pieceBytes() * 8_000.0;
    long durationMs = Math.round(pieceMillibits / measured.orElse(DEFAULT_BITS_PER_SECOND));
    return Math.clamp(durationMs, 1, Title.MAX_PIECE_DURATION_MS);
  }

  /** Returns how the existing title differs, as far as that shows without hashing; or null. */
  @Nullable String findDifference(TitleSource source, Title existing) {
    if (source.layout().pieceBytes() != existing.pieceBytes()) {
      return "pieces of " + existing.pieceBytes() + " bytes";
    }
    if (source.layout().byteCount() != existing.byteCount()) {
      return "other content";
    }
    if (findPieceDurationMs(source).orElse(existing.pieceDurationMs())
        != existing.pieceDurationMs()) {
      return String.format(
          Locale.ROOT, "a bitrate of %.2f Mbit/s", existing.computeBitsPerSecond() / 1e6);
    }
    return null;
  }

  IOException describeConflict(String difference) {
    return new IOException(
        "the name '%s' is already published with %s; pass --replace, or choose another name"
            .formatted(name, difference));
  }
}
