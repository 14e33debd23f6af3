package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps open the transfers that were replaced on too little evidence. One that stays silent gets
 * its source reported, and one that resumes does not. See journal/slow-downlinks.md.
 */
final class SuspectedTransfers {
  /** After this long, a silence is a failure on any link. */
  private static final int MAX_SILENCE_MS = 700;

  private record Suspect(Transfer transfer, int progressBytes, long verdictMs) {}

  private final SourceSelector selector;
  private final TransferEnvironment environment;
  private final List<Suspect> suspects = new ArrayList<>(0);

  SuspectedTransfers(SourceSelector selector, TransferEnvironment environment) {

    this.selector = selector;
    this.environment = environment;
  }

  /** Takes over a transfer that is leaving its job, and releases its source in the end. */
  void addTransfer(Attempt attempt, TransferPolicy.Reason reason, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    long silentSinceMs =
        reason == TransferPolicy.Reason.SILENT ? attempt.getLastProgressMs() : nowMs;
    long verdictMs = Math.min(silentSinceMs + MAX_SILENCE_MS, transfer.expiryMs);
    suspects.add(new Suspect(transfer, attempt.getProgressBytes(), verdictMs));
  }

  /** Ignores a {@code transfer} that was not added. {@code failure} is null if it has finished. */
  void onTransferEnded(Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    if (!suspects.isEmpty() && suspects.removeIf(suspect -> suspect.transfer() == transfer)) {
      if (failure != null) {
        selector.confirmFailure(transfer.getSource(), failure, nowMs);
      }
      selector.releaseSource(transfer.getSource(), environment.getReceivedBytes(transfer), nowMs);
    }
  }

  void cancelTransfers(long nowMs) {
    List.copyOf(suspects).forEach(suspect -> cancelTransfer(suspect.transfer(), null, nowMs));
  }

  /** Returns when to poll next at the latest. */
  long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (int i = suspects.size() - 1; i >= 0; i--) {
      Suspect suspect = suspects.get(i);
      Transfer transfer = suspect.transfer();
      if (environment.getProgressBytes(transfer) > suspect.progressBytes()) {

        cancelTransfer(transfer, null, nowMs);
      } else if (nowMs >= suspect.verdictMs()) {
        cancelTransfer(transfer, nowMs < transfer.expiryMs ? FailureKind.UNREACHABLE : null, nowMs);
      } else {
        nextMs =
            Math.min(
                nextMs,
                Math.min(suspect.verdictMs(), nowMs + TransferTimeouts.SILENCE_POLL_INTERVAL_MS));
      }
    }
    return nextMs;
  }

  private void cancelTransfer(Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    environment.cancelTransfer(transfer);
    onTransferEnded(transfer, failure, nowMs);
  }
}
