package com.sowatch.client.transfer;

import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceProtocol;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks a title's servers whether it is available, by requesting the piece after its last. That
 * takes no slot, and the 404 has the version of the server's record. Thread-safe.
 */
public final class TitleStatusProbe {
  /**
   * A server's statement that the title is available.
   *
   * @param ageSeconds since a current tracker confirmed it; {@link Long#MAX_VALUE} if none has
   */
  public record Availability(long version, long ageSeconds) {}

  private static final int MAX_SERVER_COUNT = 8;
  private static final int TIMEOUT_MS = 2_000;

  private final EventLoop eventLoop;
  private final Downloader downloader;

  public TitleStatusProbe(EventLoop eventLoop, Downloader downloader) {
    this.eventLoop = eventLoop;
    this.downloader = downloader;
  }

  /** Completes once each of the descriptor's first servers has answered or timed out. */
  public CompletableFuture<List<Availability>> probeServers(TitleDescriptor descriptor) {
    var result = new CompletableFuture<List<Availability>>();
    eventLoop.execute(() -> startRequests(descriptor, result));
    return result;
  }

  private void startRequests(
      TitleDescriptor descriptor, CompletableFuture<List<Availability>> result) {
    List<Download> requests = new ArrayList<>();
    Runnable finisher =
        () -> {
          requests.forEach(Download::cancel);
          result.complete(
              requests.stream()
                  .filter(request -> request.status == 404 && request.titleVersion > 0)
                  .map(request -> new Availability(request.titleVersion, request.ageSeconds))
                  .toList());
        };
    for (ServerAddress server : descriptor.servers().stream().limit(MAX_SERVER_COUNT).toList()) {
      requests.add(
          new Download(
              new SourceAddress(server.endpoint(), server.keyFingerprint()),
              PieceProtocol.formatPiecePath(
                  descriptor.title().id(), descriptor.title().getPieceCount()),
              PieceProtocol.PASS_PREFIX + descriptor.accessPass(),
              0,
              1,
              ignored -> {
                if (requests.stream().allMatch(Download::isEnded)) {
                  finisher.run();
                }
              }));
    }
    var unused = eventLoop.schedule(finisher, TIMEOUT_MS, TimeUnit.MILLISECONDS);
    requests.forEach(downloader::startDownload);
  }
}
