package com.sowatch.source.storage;

import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A key or credential file whose replacement takes effect without a restart. Thread-safe. */
public final class ReloadingSecret<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingSecret.class);

  private final Path file;
  private final Function<String, T> parser;
  private final LogThrottle throttle = new LogThrottle();
  private FileStamp stamp;
  private T value;

  public ReloadingSecret(Path file, Function<String, T> parser) throws IOException {
    this.file = file;
    this.parser = parser;
    stamp = FileStamp.readStamp(file);
    value = SecretFiles.readSecret(file, parser);
  }

  /** Returns the file's content, or the last usable content. It costs one {@code stat}. */
  public synchronized T readValue() {
    try {
      FileStamp current = FileStamp.readStamp(file);
      if (!current.equals(stamp)) {
        value = SecretFiles.readSecret(file, parser);
        stamp = current;
      }
    } catch (IOException e) {
      if (throttle.tryAcquire()) {
        LOGGER.error("Keeping the previous content of {}: {}", file, e.toString());
      }
    }
    return value;
  }
}
