package com.sowatch.client.transfer;

import com.sowatch.client.logic.RequestPace;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceProtocol;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gets a manifest from the descriptor's servers. It asks one more server at every failure, and at a
 * rising rate while all are silent. It fails only once every server has failed or timed out.
 */
public final class ManifestFetcher {
  /** Counts from the request to the last server. */
  private static final int TIMEOUT_MS = 20_000;

  private final EventLoop eventLoop;
  private final Downloader downloader;
  private final TitleDescriptor descriptor;
  private final List<Download> downloads = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Manifest> result = new CompletableFuture<>();
  private @Nullable Future<?> timer;

  public ManifestFetcher(EventLoop eventLoop, Downloader downloader, TitleDescriptor descriptor) {
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.descriptor = descriptor;
  }

  /** Callable on any thread. The manifest has been checked against the descriptor. */
  public CompletableFuture<Manifest> fetchManifest() {
    eventLoop.execute(this::askNextServer);
    return result.whenComplete((ignoredValue, ignoredError) ->
        eventLoop.execute(() -> {
          cancelTimer();
          downloads.forEach(Download::cancel);
        }));
  }

  /** Returns the longest time that {@link #fetchManifest} takes. */
  public Duration getMaxDuration() {
    return Duration.ofMillis(
        (long) RequestPace.MAX_SPACING_MS * descriptor.servers().size() + TIMEOUT_MS);
  }

  private void askNextServer() {
    int index = downloads.size();
    if (failures.size() == descriptor.servers().size()) {
      fail();
    }
    if (result.isDone() || index == descriptor.servers().size()) {
      return;
    }
    Title title = descriptor.title();
    ServerAddress server = descriptor.servers().get(index);
    Download download =
        new Download(
            new SourceAddress(server.endpoint(), server.keyFingerprint()),
            PieceProtocol.formatManifestPath(title.id()),
            PieceProtocol.PASS_PREFIX + descriptor.accessPass(),
            0,
            new Manifest.Layout(title.byteCount(), title.pieceBytes(), 0).getManifestLength(),
            failure -> onDownloadEnded(downloads.get(index), failure));
    download.allowLength(
        new Manifest.Layout(title.byteCount(), title.pieceBytes(), FileIndex.MAX_ENCODED_BYTES)
            .getManifestLength());
    downloads.add(download);
    cancelTimer();
    timer =
        downloads.size() == descriptor.servers().size()
            ? eventLoop.schedule(this::fail, TIMEOUT_MS, TimeUnit.MILLISECONDS)
            : eventLoop.schedule(this::askNextServer, computeSpacingMs(), TimeUnit.MILLISECONDS);
    downloader.startDownload(download);
  }

  /** More requests would only share the downlink with a download that has begun. */
  private int computeSpacingMs() {
    return downloads.stream().anyMatch(other -> !other.isEnded() && other.getReceivedBytes() > 0)
        ? RequestPace.MAX_SPACING_MS
        : RequestPace.computeSpacingMs(downloads.size());
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void onDownloadEnded(Download download, @Nullable FailureKind failure) {
    String cause = String.valueOf(failure == null ? FailureKind.CORRUPT : failure);
    try {
      Manifest manifest = failure == null ? Manifest.decode(download.getBytes()) : null;
      if (manifest != null && descriptor.matchesManifest(manifest)) {
        result.complete(manifest);
        return;
      }
    } catch (IllegalArgumentException e) {
      cause = String.valueOf(e.getMessage());
    }
    failures.add(download.source.endpoint() + " " + cause);
    askNextServer();
  }

  private void fail() {
    result.completeExceptionally(
        new IOException(
            "none of the %d servers of title %d supplied its manifest; failures: %s"
                .formatted(descriptor.servers().size(), descriptor.title().id(), failures)));
  }
}
