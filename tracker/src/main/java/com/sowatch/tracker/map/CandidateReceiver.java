package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog.BlockingCall;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Stages the candidates of {@link CandidateSender}, and relays them while they arrive. */
final class CandidateReceiver {
  private static final Duration PARENT_VERSION_TIMEOUT = Duration.ofSeconds(20);

  /** A child's request may overtake the publisher's request to this tracker. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(1);

  private static final int POLL_INTERVAL_MS = 5;

  private record Transfer(Path path, CountDownLatch endOfFile) {}

  private final MapStore store;
  private final MapReplica replica;
  private final Map<String, Transfer> transfersByTag = new ConcurrentHashMap<>();

  CandidateReceiver(MapStore store, MapReplica replica) {
    this.store = store;
    this.replica = replica;
  }

  /** Returns whether a candidate for the version after the active one is being staged. */
  boolean isStagingNextVersion() {
    String tagPrefix = (replica.getActive().getVersion() + 1) + "-";
    return transfersByTag.keySet().stream().anyMatch(tag -> tag.startsWith(tagPrefix));
  }

  /** Returns once the candidate {@code tag} is verified and durable. */
  void receiveCandidate(String tag, BlockingCall<InputStream> source)
      throws IOException, InterruptedException {
    var transfer = new Transfer(store.createTemporaryFile(), new CountDownLatch(1));
    transfersByTag.put(tag, transfer);
    try {
      MapFile file;
      try (InputStream input = source.runCall()) {
        file = MapFile.receiveFile(input, transfer.path());
      } finally {
        transfer.endOfFile().countDown();
      }
      if (!file.info().formatTag().equals(tag)) {
        throw new HttpError(400, "the file is " + file.info().formatTag() + "; expected " + tag);
      }
      if (!file.isSnapshot()) {
        replica.awaitVersion(file.info().version() - 1, PARENT_VERSION_TIMEOUT);
      }
      replica.stageVersion(file);
    } finally {
      transfersByTag.remove(tag, transfer);
      Files.deleteIfExists(transfer.path());
    }
  }

  /** Copies the candidate {@code tag} as it arrives. The child's checksum detects a truncation. */
  void relayCandidate(String tag, BlockingCall<OutputStream> destination)
      throws IOException, InterruptedException {
    Transfer transfer = awaitTransfer(tag);
    try (InputStream input = Files.newInputStream(transfer.path())) {
      OutputStream output = destination.runCall();
      boolean isComplete;
      do {
        isComplete = transfer.endOfFile().await(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        input.transferTo(output);
        output.flush();
      } while (!isComplete);
    }
  }

  private Transfer awaitTransfer(String tag) throws HttpError, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    Transfer transfer;
    while ((transfer = transfersByTag.get(tag)) == null) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new HttpError(404, "this tracker is not receiving map " + tag);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return transfer;
  }
}
