package com.sowatch.client.logic;

import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Tells a slow source from a transfer that the viewer's other transfers starve, since they share a
 * slow downlink unequally. Prefetches yield to such a transfer, and it is judged once it has had
 * the downlink to itself.
 */
final class StarvationMonitor {
  /** A starved transfer gets this long to speed up after the others have yielded. */
  private static final int RECOVERY_MS = 1_000;

  private static final int SAMPLE_INTERVAL_MS = 500;

  /** What a replacement needs beyond the time for its bytes, including the delay of a check. */
  private static final int MIN_REPLACEMENT_SLACK_MS = 900;

  private final List<PieceJob> jobs;
  private final Downlink downlink;
  private final TransferEnvironment environment;
  private final ObjLongConsumer<PieceJob> jobInterrupter;

  /** {@code jobs} is the queue's live list, the most urgent first. */
  StarvationMonitor(
      List<PieceJob> jobs,
      Downlink downlink,
      TransferEnvironment environment,
      ObjLongConsumer<PieceJob> jobInterrupter) {
    this.jobs = jobs;
    this.downlink = downlink;
    this.environment = environment;
    this.jobInterrupter = jobInterrupter;
  }

  /** Returns whether a prefetch that starts now would compete with a starved piece. */
  boolean hasStarvedJob() {
    return jobs.stream().anyMatch(job -> job.wasStarved && job.transfer != null);
  }

  /** Returns when to poll next at the latest. */
  long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (PieceJob job : jobs) {
      Transfer transfer = job.transfer;
      if (transfer == null || job.isWaiting() || !downlink.isSlow()) {
        continue;
      }
      if (nowMs >= transfer.sampledMs + SAMPLE_INTERVAL_MS) {
        sampleRate(job, transfer, nowMs);
      }
      if (downlink.getTransferCount() > 1) {
        nextMs = Math.min(nextMs, transfer.sampledMs + SAMPLE_INTERVAL_MS);
      }
    }
    return nextMs;
  }

  private void sampleRate(PieceJob job, Transfer transfer, long nowMs) {
    int receivedBytes = environment.getProgressBytes(transfer);
    double bytesPerMs =
        (double) (receivedBytes - transfer.sampledBytes) / (nowMs - transfer.sampledMs);
    boolean isStarting =
        bytesPerMs > DeadlineMonitor.SLOW_START_GROWTH * transfer.sampledBytesPerMs;
    double shareBytesPerMs = downlink.getExpectedBytesPerMs() / downlink.getTransferCount();
    transfer.hasLateFirstByte |= receivedBytes == 0;
    transfer.sampledMs = nowMs;
    transfer.sampledBytes = receivedBytes;
    transfer.sampledBytesPerMs = bytesPerMs;
    if (!isStarting
        && downlink.getTransferCount() > 1
        && isPathShort(transfer)
        && bytesPerMs < shareBytesPerMs / DeadlineMonitor.MAX_SHARE_VARIATION
        && transfer.getLength() - receivedBytes > bytesPerMs * (job.getDeadlineMs() - nowMs)) {
      markStarved(job, transfer, nowMs);
      prioritizeTransfer(job, transfer, nowMs);
    }
  }

  /**
   * Makes prefetches yield to the job's slow {@code transfer}: none starts, and running ones are
   * interrupted if the deadline cannot wait for them.
   *
   * @return whether the transfer may yet recover, while a replacement could still be in time
   */
  boolean prioritizeTransfer(PieceJob job, Transfer transfer, long nowMs) {
    long spareMs = job.getDeadlineMs() - nowMs - MIN_REPLACEMENT_SLACK_MS;
    if (!downlink.isSlow() || !isPathShort(transfer) || estimateRemainingMs(job) >= spareMs) {
      return false;
    }
    if (downlink.getTransferCount() > 1) {
      markStarved(job, transfer, nowMs);
    }
    long remainingMs = jobs.stream().mapToLong(this::estimateRemainingMs).sum();
    for (int i = jobs.size() - 1; jobs.get(i) != job && remainingMs >= spareMs; i--) {
      PieceJob other = jobs.get(i);
      if (other.transfer != null && !other.isAwaited()) {
        remainingMs -= estimateRemainingMs(other);
        jobInterrupter.accept(other, nowMs);
      }
    }
    return nowMs < transfer.recoveryEndMs && remainingMs < spareMs;
  }

  /**
   * On a long path, the round trip and not the downlink limits transfers, so none gains if others
   * yield, and an interrupted one loses its connection.
   */
  private boolean isPathShort(Transfer transfer) {
    return !transfer.hasLateFirstByte
        && jobs.stream()
            .allMatch(job ->
                job.transfer == null
                    || environment.getRoundTripMs(job.transfer)
                        <= DeadlineMonitor.MAX_SHORT_ROUND_TRIP_MS);
  }

  private static void markStarved(PieceJob job, Transfer transfer, long nowMs) {
    job.wasStarved = true;
    transfer.recoveryEndMs = nowMs + RECOVERY_MS;
  }

  /** Returns how long the whole downlink needs for the job's running transfer. */
  private long estimateRemainingMs(PieceJob job) {
    Transfer transfer = job.transfer;
    return transfer == null
        ? 0
        : downlink.estimateTimeMs(transfer.getLength() - environment.getProgressBytes(transfer));
  }
}
