package com.sowatch.server.catalogue;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.FileMoves;
import com.sowatch.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A follower's records on disk, as gzip of JSON. The trackers have them too, so a failure here is
 * only logged.
 */
final class CatalogueFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogueFile.class);
  private static final String FORMAT = "sowatch-catalogue-copy/1";

  /** The last two are absent from a copy that an earlier release wrote. */
  record Content(
      long revision,
      int keyId,
      List<SignedTitleRecord> records,
      @Nullable String clusterId,
      @Nullable List<InactiveRecord> inactiveRecords) {}

  /** A record that is not in force, and the cluster that issued it, if that is known. */
  record InactiveRecord(@Nullable String clusterId, SignedTitleRecord signed) {}

  private record Document(String format, Content content) {
    Document {
      if (!FORMAT.equals(format) || content == null || content.records() == null) {
        throw new IllegalArgumentException("expected the format " + FORMAT);
      }
    }
  }

  private final Path path;
  private boolean isFailing;

  CatalogueFile(Path path) {
    this.path = path;
  }

  @Nullable Content readContent() {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(path))) {
      return Json.MAPPER.readValue(input, Document.class).content();
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException | JacksonException e) {
      LOGGER.warn("Ignoring {}: {}", path, e.getMessage());
      return null;
    }
  }

  /** Returns whether the content is durable. */
  boolean writeContent(Content content) {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      try (OutputStream output =
          new GZIPOutputStream(Files.newOutputStream(temporaryPath), 1 << 16)) {
        Json.MAPPER.writeValue(output, new Document(FORMAT, content));
      }
      try (FileChannel channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      FileMoves.moveDurably(temporaryPath, path);
      isFailing = false;
    } catch (IOException | JacksonException e) {
      if (!isFailing) {
        LOGGER.warn(
            "Cannot write {}, so a restart forgets withdrawals until a tracker answers: {}",
            path,
            e.toString());
      }
      isFailing = true;
    }
    return !isFailing;
  }
}
