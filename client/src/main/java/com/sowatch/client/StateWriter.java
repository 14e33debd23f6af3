package com.sowatch.client;

import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a running viewer's state with a timeout, since its disk may hang. Thread-safe. */
final class StateWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateWriter.class);

  private final StateDirectory state;
  private final LogThrottle warningThrottle = new LogThrottle();
  private @Nullable FutureTask<?> lastWrite;

  StateWriter(StateDirectory state) {
    this.state = state;
  }

  /** Throws {@link UncheckedIOException} unless the version is stored. */
  void writeMapVersion(long mapVersion) {
    try {
      runWrite(() -> {
        state.writeMapVersion(mapVersion);
        return mapVersion;
      });
    } catch (IOException e) {
      if (warningThrottle.tryAcquire()) {
        LOGGER.warn("Using servers until map version {} is stored: {}", mapVersion, e.toString());
      }
      throw new UncheckedIOException("cannot store map version " + mapVersion, e);
    }
  }

  /** A failure is logged, and the next renewal writes again. */
  void writeCredential(Credential credential) {
    try {
      runWrite(() -> {
        state.writeCredential(credential);
        return credential;
      });
    } catch (IOException e) {
      LOGGER.warn("Cannot store the credential; playback goes on: {}", e.toString());
    }
  }

  /** Writes stay in order, because none starts while one that has timed out still runs. */
  private synchronized void runWrite(Callable<?> write) throws IOException {
    if (lastWrite != null && !lastWrite.isDone()) {
      throw new IOException("an earlier write to the state directory has not ended");
    }
    lastWrite = new FutureTask<>(write);
    DaemonThreads.start("sowatch-state", lastWrite);
    try {
      lastWrite.get(CacheWriter.WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("a write took over " + CacheWriter.WRITE_TIMEOUT_MS + " ms", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted during a write to the state directory", e);
    }
  }
}
