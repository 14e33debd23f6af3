package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one candidate to the other trackers. A large one flows down a binary tree, because a copy
 * for every peer would fill this tracker's link and delay its lists. Each peer still acknowledges
 * to this tracker, and gets the file directly if its parent in the tree fails.
 */
final class CandidateSender {
  private static final Logger LOG = LoggerFactory.getLogger(CandidateSender.class);
  private static final int CHILD_COUNT = 2;
  private static final long MIN_RELAYED_BYTES = 1 << 20;

  private final ReplicaClient peerClient;
  private final String tag;
  private final int peerCount;
  private final int transferCount;
  private final CompletionService<Boolean> results;

  /** Starts the transfers. The caller may rename or delete {@code file} once this returns. */
  CandidateSender(
      ReplicaClient peerClient, Executor executor, MapFile file, List<URI> peerUrls, URI ownUrl)
      throws IOException {
    this.peerClient = peerClient;
    tag = file.info().formatTag();
    peerCount = peerUrls.size();
    // A dead member's URL may lead to its replacement, whose disk must count once.
    List<URI> peers = peerUrls.stream().filter(url -> !url.equals(ownUrl)).distinct().toList();
    transferCount = peers.size();
    results = new ExecutorCompletionService<>(executor);
    boolean isRelayed = Files.size(file.path()) >= MIN_RELAYED_BYTES;
    for (int index = 0; index < transferCount; index++) {
      URI peer = peers.get(index);
      URI parent = isRelayed && index >= CHILD_COUNT ? peers.get(index / CHILD_COUNT - 1) : null;
      Path link = Files.createLink(Path.of(file.path() + "." + index + ".tmp"), file.path());
      Future<Boolean> _ = results.submit(() -> sendFile(peer, parent, link));
    }
  }

  private boolean sendFile(URI peer, @Nullable URI parent, Path link) throws IOException {
    try {
      if (parent == null || !tryRelay(peer, parent)) {
        peerClient.stageCandidate(peer, tag, link);
      }
      return true;
    } finally {
      Files.deleteIfExists(link);
    }
  }

  private boolean tryRelay(URI peer, URI parent) throws IOException {
    try {
      peerClient.stageRelayedCandidate(peer, tag, parent);
      return true;
    } catch (IOException e) {
      // 409 refuses the candidate itself, whoever sends it.
      if (Thread.currentThread().isInterrupted()
          || (e instanceof HttpError error && error.getStatus() == 409)) {
        throw e;
      }
      LOG.info("{} did not get map {} from {}: {}", peer, tag, parent, e.toString());
      return false;
    }
  }

  /** Returns how many of {@code peerCount} peers form a majority with this tracker. */
  static int countRequiredPeers(int peerCount) {
    return (peerCount + 1) / 2;
  }

  /** Returns once the peers that have stored the candidate form a majority with this tracker. */
  void awaitMajority() throws IOException, InterruptedException {
    int requiredCount = countRequiredPeers(peerCount);
    int storedCount = 0;
    List<String> causes =
        new ArrayList<>(
            Collections.nCopies(peerCount - transferCount, "two members have the same admin.url"));
    long deadlineNs = System.nanoTime() + ReplicaClient.STAGE_TIMEOUT.toNanos();
    while (storedCount < requiredCount) {
      Future<Boolean> result =
          causes.size() > peerCount - requiredCount
              ? null
              : results.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (result == null) {
        throw new HttpError(
            503,
            "only %d of %d trackers stored the update, so the map is unchanged: %s"
                .formatted(storedCount + 1, peerCount + 1, causes.isEmpty() ? "timeout" : causes));
      }
      try {
        result.get();
        storedCount++;
      } catch (ExecutionException e) {
        causes.add(String.valueOf(e.getCause()));
      }
    }
  }
}
