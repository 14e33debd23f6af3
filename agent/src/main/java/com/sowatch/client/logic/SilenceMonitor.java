package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces silent sources early on a slow downlink, where a piece takes most of its deadline and
 * the usual timeouts would make it late. So short a silence proves nothing, so the replaced
 * transfer stays open: if it remains silent its source is accused, and if it resumes the timeout
 * grows. See journal/slow-downlinks.md.
 */
final class SilenceMonitor {
  private static final int CHECK_SPACING_MS = 40;
  private static final int MIN_TIMEOUT_MS = 80;

  /** After this long, a silence is a failure on any link. */
  private static final int MAX_TIMEOUT_MS = 700;

  /** A grown timeout is forgotten over about this many transfers. */
  private static final int DECAY_TRANSFER_COUNT = 256;

  /** Until the link is measured it may be slow, so a peer gets only this long to accept. */
  private static final int FIRST_CONNECT_MS = 220;

  /** The handshake and the request of the replacement. */
  private static final int CONNECT_MS = 150;

  private record Replaced(
      Transfer transfer, int receivedBytes, long verdictMs, boolean isTimedOut) {}

  private final Downlink downlink;
  private final PathLatency latency;
  private final SourceSelector selector;
  private final TransferEnvironment environment;
  private List<Replaced> replacedTransfers = List.of();
  private double timeoutMs = MIN_TIMEOUT_MS;

  SilenceMonitor(
      Downlink downlink,
      PathLatency latency,
      SourceSelector selector,
      TransferEnvironment environment) {
    this.downlink = downlink;
    this.latency = latency;
    this.selector = selector;
    this.environment = environment;
  }

  /** Only a first attempt is watched, because no time is left for a third. */
  void onTransferStarted(PieceJob job, Transfer transfer, long nowMs) {
    timeoutMs = Math.max(MIN_TIMEOUT_MS, timeoutMs - timeoutMs / DECAY_TRANSFER_COUNT);
    job.progressBytes = 0;
    job.progressMs = nowMs;
    job.silenceCheckMs = Long.MAX_VALUE;
    if (latency.isPathLong()) {
      return; // A late first byte is normal, and a replacement's would be as late.
    }
    if (job.attemptCount == 1 && downlink.isSlow() && !transfer.isDirect()) {
      job.silenceCheckMs = nowMs + CHECK_SPACING_MS;
    } else if (job.attemptCount == 1
        && !downlink.isMeasured()
        && !transfer.getSource().isServer()) {
      job.silenceCheckMs = nowMs + FIRST_CONNECT_MS + latency.getTrackerRoundTripMs();
    }
  }

  /** Returns whether the transfer must be replaced now; if not, sets the job's next check. */
  boolean checkTransfer(PieceJob job, Transfer transfer, long nowMs) {
    int receivedBytes = environment.getProgressBytes(transfer);
    if (!downlink.isSlow()) {
      job.silenceCheckMs = Long.MAX_VALUE;
      return receivedBytes == 0 && !environment.isConnected(transfer);
    }
    if (receivedBytes > job.progressBytes) {
      job.progressBytes = receivedBytes;
      job.progressMs = nowMs;
    }
    long latestStartMs =
        job.getDeadlineMs() - downlink.estimateTimeMs(transfer.getLength() - receivedBytes);
    int roundTripMs = latency.getTrackerRoundTripMs();
    // The path to a peer is opened in advance, but the connection to a server may be new.
    int firstByteMs =
        (transfer.getSource().isServer() ? PathLatency.FIRST_BYTE_ROUND_TRIP_COUNT : 2)
            * roundTripMs;
    double silenceMs =
        receivedBytes == 0
            ? Math.max(2 * timeoutMs, firstByteMs)
            : Math.max(timeoutMs, roundTripMs);
    long timeoutEndMs = job.progressMs + (long) silenceMs;
    if (receivedBytes == transfer.getLength() || timeoutEndMs + roundTripMs > latestStartMs) {
      job.silenceCheckMs = Long.MAX_VALUE; // Done, or no replacement would be in time.
      return false;
    }
    long lastSafeMs = latestStartMs - roundTripMs - CONNECT_MS - CHECK_SPACING_MS;
    long verdictMs = Math.max(timeoutEndMs, lastSafeMs);
    job.silenceCheckMs =
        Math.min(verdictMs, Math.max(nowMs + CHECK_SPACING_MS, lastSafeMs - (long) timeoutMs));
    return nowMs >= verdictMs;
  }

  /**
   * Takes over a transfer that has left its job, and releases its source in the end.
   *
   * @param isTimedOut whether {@link #checkTransfer} asked for the replacement
   */
  void adoptTransfer(Transfer transfer, long silentSinceMs, boolean isTimedOut) {
    replacedTransfers = new ArrayList<>(replacedTransfers);
    long verdictMs = Math.min(silentSinceMs + MAX_TIMEOUT_MS, transfer.expiryMs);
    replacedTransfers.add(
        new Replaced(transfer, environment.getProgressBytes(transfer), verdictMs, isTimedOut));
  }

  /** Ignores a {@code transfer} that was not adopted. {@code failure} is null if it finished. */
  void onTransferEnded(Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    if (!replacedTransfers.isEmpty()
        && replacedTransfers.removeIf(replaced -> replaced.transfer() == transfer)) {
      if (failure != null) {
        selector.confirmFailure(transfer.getSource(), failure, nowMs);
      }
      selector.releaseSource(transfer.getSource(), environment.getReceivedBytes(transfer), nowMs);
    }
  }

  void cancelTransfers(long nowMs) {
    for (Replaced replaced : List.copyOf(replacedTransfers)) {
      cancelTransfer(replaced.transfer(), null, nowMs);
    }
  }

  /** Returns when to poll next at the latest. */
  long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (int i = replacedTransfers.size() - 1; i >= 0; i--) {
      Replaced replaced = replacedTransfers.get(i);
      Transfer transfer = replaced.transfer();
      if (environment.getProgressBytes(transfer) > replaced.receivedBytes()) {
        timeoutMs = Math.min((replaced.isTimedOut() ? 2 : 1) * timeoutMs, MAX_TIMEOUT_MS);
        cancelTransfer(transfer, null, nowMs);
      } else if (nowMs >= replaced.verdictMs()) {
        cancelTransfer(transfer, nowMs < transfer.expiryMs ? FailureKind.UNREACHABLE : null, nowMs);
      } else {
        nextMs = Math.min(nextMs, Math.min(replaced.verdictMs(), nowMs + CHECK_SPACING_MS));
      }
    }
    return nextMs;
  }

  private void cancelTransfer(Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    environment.cancelTransfer(transfer);
    onTransferEnded(transfer, failure, nowMs);
  }
}
