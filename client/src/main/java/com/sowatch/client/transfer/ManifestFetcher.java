package com.sowatch.client.transfer;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceProtocol;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gets a manifest from the descriptor's servers. It asks one more server at every failure and every
 * half second, so a dead server delays the start of a title only by that much.
 */
public final class ManifestFetcher {
  private static final int NEXT_SERVER_DELAY_MS = 500;
  private static final int TIMEOUT_SECONDS = 20;

  private final EventLoop eventLoop;
  private final Downloader downloader;
  private final TitleDescriptor descriptor;
  private final List<Download> downloads = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Manifest> result = new CompletableFuture<>();

  public ManifestFetcher(EventLoop eventLoop, Downloader downloader, TitleDescriptor descriptor) {
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.descriptor = descriptor;
  }

  /** Callable on any thread. The manifest has been checked against the descriptor. */
  public CompletableFuture<Manifest> fetchManifest() {
    eventLoop.execute(this::askNextServer);
    Future<?> timeout = eventLoop.schedule(this::fail, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return result.whenComplete((_, _) -> {
      timeout.cancel(false);
      eventLoop.execute(() -> downloads.forEach(Download::cancel));
    });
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
    Download download =
        new Download(
            descriptor.servers().get(index).endpoint(),
            PieceProtocol.formatManifestPath(title.id()),
            PieceProtocol.PASS_PREFIX + descriptor.accessPass(),
            0,
            Manifest.getEncodedLength(title.byteCount(), title.pieceBytes()),
            failure -> onDownloadEnded(downloads.get(index), failure));
    downloads.add(download);
    downloader.startDownload(download);
    var _ = eventLoop.schedule(this::askNextServer, NEXT_SERVER_DELAY_MS, TimeUnit.MILLISECONDS);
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
    failures.add(download.source + " " + cause);
    askNextServer();
  }

  private void fail() {
    result.completeExceptionally(
        new IOException(
            "none of the %d servers of title %d supplied its manifest; failures: %s"
                .formatted(descriptor.servers().size(), descriptor.title().id(), failures)));
  }
}
