package com.sowatch.server.catalogue;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.protocol.io.FileMoves;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;

/**
 * State on disk, as gzip of JSON. The process also works without it, so a failure is only logged.
 * Thread-safe.
 */
public final class StoredCopy<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredCopy.class);
  public static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

  private record Document<T>(String format, T content) {}

  private final Path path;
  private final String format;
  private final JavaType documentType;
  private final AtomicReference<@Nullable T> pendingContent = new AtomicReference<>();
  private final AtomicBoolean isFlushing = new AtomicBoolean();
  private volatile @Nullable T durableContent;
  private volatile Runnable writeListener = () -> {};
  private boolean isFailing;

  public StoredCopy(Path path, String format, Class<T> contentType) {
    this.path = path;
    this.format = format;
    documentType =
        Json.MAPPER.getTypeFactory().constructParametricType(Document.class, contentType);
  }

  /** Returns null if the file is missing or unusable. */
  public @Nullable T readContent() {
    try {
      return readOrThrow();
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", path, e.getMessage());
      return null;
    }
  }

  /** As {@link #readContent}, and renames an unusable file, so that no flush overwrites it. */
  @Nullable T readOrQuarantine() {
    T content = readContent();
    durableContent = content;
    try {
      if (content == null && Files.isRegularFile(path)) {
        Files.move(
            path,
            path.resolveSibling(path.getFileName() + "." + UUID.randomUUID() + ".quarantined"));
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot rename {}: {}", path, e.toString());
    }
    return content;
  }

  T readOrThrow() throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(path))) {
      // Only reading to the end verifies the checksum.
      Document<T> document = Json.MAPPER.readValue(input.readAllBytes(), documentType);
      if (document == null || !format.equals(document.format()) || document.content() == null) {
        throw new IOException("expected the format " + format);
      }
      return document.content();
    } catch (JacksonException e) {
      throw new IOException(Json.describeError(e), e);
    }
  }

  /** Sets what the next flush writes. */
  public void setPendingContent(T content) {
    pendingContent.set(content);
  }

  /** Returns whether the latest content is not durable yet. */
  boolean hasPendingContent() {
    return pendingContent.get() != null;
  }

  /** Returns what {@link #readOrQuarantine} would read after a restart. */
  @Nullable T getDurableContent() {
    return durableContent;
  }

  /** {@code listener} runs after each flush that has made new content durable. */
  void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  /** Flushes on a platform thread, so that a hung disk blocks nothing else. Call it regularly. */
  public void startFlush() {
    if (pendingContent.get() != null && isFlushing.compareAndSet(false, true)) {
      startWriter();
    }
  }

  /** Flushes before an exit, which a hung disk may delay only by {@link #FLUSH_TIMEOUT}. */
  public void flushContent() {
    Uninterruptibles.joinUninterruptibly(startWriter(), FLUSH_TIMEOUT);
  }

  private Thread startWriter() {
    return Thread.ofPlatform()
        .name("copy-writer")
        .daemon()
        .start(() -> {
          try {
            writePendingContent();
          } finally {
            isFlushing.set(false);
          }
        });
  }

  private synchronized void writePendingContent() {
    T content = pendingContent.get();
    if (content != null && writeContent(content)) {
      durableContent = content;
      pendingContent.compareAndSet(content, null);
      writeListener.run();
    }
  }

  /** Returns whether the content is durable. */
  public synchronized boolean writeContent(T content) {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      // The URL of an origin may have a secret.
      try (var file =
              Files.newByteChannel(
                  temporaryPath,
                  Set.of(
                      StandardOpenOption.CREATE,
                      StandardOpenOption.TRUNCATE_EXISTING,
                      StandardOpenOption.WRITE),
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rw-------")));
          OutputStream output = new GZIPOutputStream(Channels.newOutputStream(file), 1 << 16)) {
        Json.MAPPER.writeValue(output, new Document<>(format, content));
      }
      try (FileChannel channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      FileMoves.moveDurably(temporaryPath, path);
      isFailing = false;
    } catch (IOException | JacksonException e) {
      if (!isFailing) {
        LOGGER.warn(
            "Cannot write {}, so a restart forgets its content until a tracker answers: {}",
            path,
            e.toString());
      }
      isFailing = true;
    }
    return !isFailing;
  }
}
