package com.sowatch.client.transfer;

import com.sowatch.protocol.FailureKind;
import com.sowatch.source.origin.OriginClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking requests on another thread, and feeds their bytes to a {@link Download} on the
 * event loop.
 */
final class HttpFetch {
  /** The blocking part. */
  interface Body {
    /** Returns the failure, or null once every byte has been delivered. */
    @Nullable FailureKind runRequests(HttpFetch fetch);
  }

  private final EventLoop eventLoop;
  private final Download download;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private volatile LongSupplier connectedMs = () -> -1;

  private HttpFetch(EventLoop eventLoop, Download download) {
    this.eventLoop = eventLoop;
    this.download = download;
  }

  /** Call it on the event loop. */
  static void startFetch(EventLoop eventLoop, Download download, Body body) {
    var fetch = new HttpFetch(eventLoop, download);
    download.fetch = fetch;
    OriginClient.EXECUTOR.execute(() -> {
      FailureKind failure = body.runRequests(fetch);
      fetch.updateDownload(ignored ->
          download.end(
              failure == null && download.getRemainingBytes() > 0 ? FailureKind.REFUSED : failure));
    });
  }

  boolean isConnected() {
    return connectedMs.getAsLong() >= 0;
  }

  void cancel() {
    cancellation.complete(true);
  }

  /** {@code listener} runs on the event loop, unless the viewer has closed. */
  void addCancellationListener(Runnable listener) {
    var unused =
        cancellation.thenRun(() -> {
          if (eventLoop.inEventLoop()) {
            listener.run();
          }
        });
  }

  /** {@code connectionTimeMs} is as for {@link OriginRequest#getConnectedMs}. */
  void attachRequest(Runnable closer, LongSupplier connectionTimeMs) {
    connectedMs = connectionTimeMs;
    var unused = cancellation.thenRun(closer);
  }

  void deliverBytes(byte[] bytes, int count) {
    ByteBuf copy = Unpooled.copiedBuffer(bytes, 0, count);
    updateDownload(target -> target.appendBytes(copy));
  }

  void reportError(String message) {
    updateDownload(target -> target.error = message);
  }

  /** Runs {@code update} on the event loop, unless the download has ended by then. */
  void updateDownload(Consumer<Download> update) {
    try {
      eventLoop.execute(() -> {
        if (!download.isEnded()) {
          update.accept(download);
        }
      });
    } catch (RejectedExecutionException e) {
      cancel(); // The viewer has closed.
    }
  }
}
