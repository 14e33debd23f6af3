package com.sowatch.tracker.metadata;

import static com.sowatch.tracker.control.CopyPlan.MIN_COPY_COUNT;

import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one file to its holders. As with a log entry, two synced copies in different zones
 * acknowledge it, or two in one zone if no other zone answers. The next tracker in the file's order
 * takes the place of a holder that fails or is late.
 */
final class FileSender {
  /** Starts a transfer, which completes once the tracker at {@code url} has synced the file. */
  @FunctionalInterface
  interface Transport {
    CompletableFuture<?> startTransfer(URI url) throws IOException;
  }

  private record Result(URI url, @Nullable Throwable failure) {}

  private final MetadataFile file;
  private final List<Host> hosts;
  private final Transport transport;
  private final TransferBacklog backlog;
  private final Map<URI, CompletableFuture<?>> transfersByUrl = new HashMap<>();
  private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();

  // By URL: a dead member's URL may lead to its replacement, whose disk must count once.
  private final Map<URI, String> zonesByStoredUrl = new HashMap<>();
  private final Map<URI, String> zonesByPendingUrl = new HashMap<>();
  private final Set<URI> skippedUrls = new HashSet<>();
  private final List<String> failures = new ArrayList<>();

  FileSender(MetadataFile file, List<Host> hosts, Transport transport, TransferBacklog backlog) {
    this.backlog = backlog;
    this.file = file;
    this.hosts = hosts;
    this.transport = transport;
  }

  /**
   * Returns the URLs of the copies that acknowledge the file, while other transfers go on. Throws
   * status 503 if too few trackers store it.
   *
   * @param hedgeDelay after which a transfer is late
   */
  Set<URI> sendFile(Duration hedgeDelay) throws IOException, InterruptedException {
    try {
      return awaitCopies(hedgeDelay);
    } finally {
      transfersByUrl.forEach(backlog::addTransfer);
    }
  }

  private Set<URI> awaitCopies(Duration hedgeDelay) throws IOException, InterruptedException {
    while (true) {
      List<Host> candidates =
          hosts.stream().filter(host -> !skippedUrls.contains(host.url())).toList();
      for (Host host : FilePlacement.selectHolders(file, candidates)) {
        startTransfer(host);
      }
      if (isAcknowledged()) {
        return zonesByStoredUrl.keySet();
      }
      if (zonesByPendingUrl.isEmpty()) {
        throw new HttpError(
            503,
            "too few of %d trackers stored %s: %s"
                .formatted(hosts.size(), file.getName(), failures));
      }
      recordResult(results.poll(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS));
    }
  }

  private void startTransfer(Host host) throws IOException {
    URI url = host.url();
    if (!zonesByStoredUrl.containsKey(url)
        && zonesByPendingUrl.putIfAbsent(url, host.zone()) == null) {
      CompletableFuture<?> transfer =
          backlog.isFull(url)
              ? CompletableFuture.failedFuture(new IOException("earlier transfers have not ended"))
              : transport.startTransfer(url);
      transfersByUrl.put(url, transfer);
      var _ = transfer.whenComplete((_, failure) -> results.add(new Result(url, failure)));
    }
  }

  /** A null {@code result} makes every pending transfer late. */
  private void recordResult(@Nullable Result result) {
    if (result == null) {
      skippedUrls.addAll(zonesByPendingUrl.keySet());
      return;
    }
    String zone = String.valueOf(zonesByPendingUrl.remove(result.url));
    if (result.failure == null) {
      zonesByStoredUrl.put(result.url, zone);
      skippedUrls.remove(result.url);
    } else {
      skippedUrls.add(result.url);
      failures.add(result.url + ": " + result.failure.getMessage());
    }
  }

  private boolean isAcknowledged() {
    Collection<String> zones = zonesByStoredUrl.values();
    boolean awaitsOtherZone =
        zonesByPendingUrl.entrySet().stream()
            .anyMatch(
                each -> !skippedUrls.contains(each.getKey()) && !zones.contains(each.getValue()));
    return zones.size() >= Math.clamp(hosts.size(), 1, MIN_COPY_COUNT)
        && (Set.copyOf(zones).size() >= MIN_COPY_COUNT || !awaitsOtherZone);
  }
}
