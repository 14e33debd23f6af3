package com.sowatch.lab.check;

import com.sowatch.client.logic.Transfer;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scores the pieces of one join or seek. It derives turns, deadlines and stalls from the times of
 * attempts and acceptances alone.
 *
 * <p>A piece is due once its turn has come and it is held, or once its deadline has passed without
 * it. A piece that a seek or a departure makes unnecessary before then is not due.
 */
final class PlaybackScorer {
  private static final long NEVER = Long.MAX_VALUE;

  /** A period in which no transfer delivered a byte of a piece. */
  private record DeliveryGap(long startMs, long endMs) {}

  /** A piece that has been attempted, and not yet played. */
  static final class Fetch {
    int piece;
    long firstAttemptMs;
    long latestAttemptMs;

    /** When the first transfer that delivered any byte started. */
    private long firstDeliveryMs;

    /** When the latest transfer that delivered any byte ended. */
    private long lastDeliveryMs;

    /** The gaps after the first delivery that are long enough to be a starvation. */
    private List<DeliveryGap> laterGaps = List.of();

    long acceptedMs;
    boolean isDirect;

    /** Received in all attempts, until the piece is played. */
    long unplayedBytes;

    /** A search for a server runs several transfers at once. */
    int runningCount;

    List<Transfer> completedTransfers = List.of();
    List<Transfer> corruptTransfers = List.of();

    /** The latest peer that sent the whole piece, corrupt. */
    @Nullable Long corruptPeerId;

    private void reset(int newPiece, long nowMs) {
      piece = newPiece;
      firstAttemptMs = nowMs;
      latestAttemptMs = 0;
      firstDeliveryMs = NEVER;
      lastDeliveryMs = NEVER;
      laterGaps = List.of();
      acceptedMs = NEVER;
      isDirect = false;
      unplayedBytes = 0;
      runningCount = 0;
      completedTransfers = List.of();
      corruptTransfers = List.of();
      corruptPeerId = null;
    }

    /** Counts the time since the latest attempt as a delivery, up to {@code maxDurationMs}. */
    void recordDelivery(long maxDurationMs, long nowMs) {
      long startMs = Math.max(latestAttemptMs, nowMs - maxDurationMs);
      // An accepted piece is fetched again only after its eviction, so the viewer was not waiting.
      if (acceptedMs == NEVER && startMs - lastDeliveryMs >= StarvationChecker.STARVATION_MS) {
        laterGaps = new ArrayList<>(laterGaps);
        laterGaps.add(new DeliveryGap(lastDeliveryMs, startMs));
      }
      firstDeliveryMs = Math.min(firstDeliveryMs, startMs);
      lastDeliveryMs = nowMs;
    }
  }

  private final ViewerRecorder viewer;
  private final Measurements measurements;
  private final Title title;
  private final int pieceCount;
  private final double clockRate;
  private final RecordList<Fetch> fetches = new RecordList<>(3, Fetch::new);

  /** The highest piece that has been attempted. */
  private int highestPiece = -1;

  /** The first piece that has not been played, and its turn. */
  private int nextPiece;

  private long turnMs;
  private boolean isAtFirstPiece = true;

  PlaybackScorer(ViewerRecorder viewer, Title title, int piece, double clockRate, long nowMs) {
    this.viewer = viewer;
    this.title = title;
    this.clockRate = clockRate;
    measurements = viewer.measurements;
    pieceCount = title.getPieceCount();
    nextPiece = piece;
    turnMs = nowMs;
  }

  /** Returns the fetch of the transfer's piece, or null if it has none. */
  @Nullable Fetch findFetch(Transfer transfer) {
    return transfer.getTitle().id() == title.id() ? findFetch(transfer.getPiece()) : null;
  }

  Fetch onAttempt(int piece, long nowMs) {
    playPieces(nowMs);
    Fetch fetch = findFetch(piece);
    if (fetch == null) {
      fetch = fetches.appendRecord();
      fetch.reset(piece, nowMs);
      highestPiece = Math.max(highestPiece, piece);
    }
    fetch.latestAttemptMs = nowMs;
    fetch.runningCount++;
    return fetch;
  }

  /** Plays the held pieces whose turns have come. Call before the cache changes. */
  void playPieces(long nowMs) {
    while (nextPiece < pieceCount && turnMs <= nowMs) {
      Fetch fetch = findFetch(nextPiece);
      if (fetch == null ? !viewer.holdsPiece(title.id(), nextPiece) : fetch.acceptedMs == NEVER) {
        return;
      }
      scorePiece(fetch, turnMs, fetch == null ? turnMs : fetch.acceptedMs);
      long stallMs = 0;
      if (fetch != null) {
        measurements.add(
            Metric.EXTRA_BYTES,
            turnMs,
            Math.max(0, fetch.unplayedBytes - title.getPieceLength(nextPiece)));
        fetch.unplayedBytes = 0;
        // A running fetch of an accepted piece replaces an evicted copy, and is still to be
        // checked.
        if (fetch.runningCount == 0) {
          fetches.removeRecord(fetch);
        }
        stallMs = Math.max(0, fetch.acceptedMs - turnMs - Timing.PIECE_DEADLINE_MS);
        addTime(Metric.STALL_MS, Metric.GATED_STALL_MS, fetch.acceptedMs, stallMs);
      }
      addTime(Metric.PLAYED_MS, Metric.GATED_PLAYED_MS, turnMs + stallMs, title.pieceDurationMs());
      measurements.add(Metric.PLAYED_BYTES, turnMs + stallMs, title.getPieceLength(nextPiece));
      turnMs += computeIntervalMs(nextPiece + 1) + stallMs;
      isAtFirstPiece = false;
      nextPiece++;
    }
  }

  /**
   * Scores the pieces that have not been played.
   *
   * @param isEndOfRun whether playback would have continued, so that prefetched pieces are due
   */
  void finish(long nowMs, boolean isEndOfRun) {
    playPieces(nowMs);
    if (nextPiece < pieceCount && findFetch(nextPiece) == null && turnMs <= nowMs) {
      fetches.appendRecord().reset(nextPiece, NEVER);
    }
    long stallMs =
        nextPiece < pieceCount ? Math.max(0, nowMs - turnMs - Timing.PIECE_DEADLINE_MS) : 0;
    addTime(Metric.STALL_MS, Metric.GATED_STALL_MS, nowMs - 1, stallMs);
    for (int i = 0; i < fetches.size(); i++) {
      Fetch fetch = fetches.get(i);
      measurements.add(Metric.EXTRA_BYTES, nowMs, isEndOfRun ? 0 : fetch.unplayedBytes);
      long fetchTurnMs =
          fetch.piece == nextPiece ? turnMs : turnMs + stallMs + computeIntervalMs(fetch.piece);
      boolean isLate = Math.min(fetch.acceptedMs, nowMs) > getDeadlineMs(fetch, fetchTurnMs);
      if (fetch.piece >= nextPiece && (isLate || (isEndOfRun && fetch.acceptedMs != NEVER))) {
        if (fetch.runningCount > 0) {
          // Its bytes are unknown until it ends.
          fetch.recordDelivery(
              viewer.getMaxDeliveryMs(title, title.getPieceLength(fetch.piece)), nowMs);
        }
        scorePiece(fetch, fetchTurnMs, Math.min(fetch.acceptedMs, nowMs));
      }
    }
  }

  /** Returns the run time from the turn of {@link #nextPiece} to that of {@code piece}. */
  private long computeIntervalMs(int piece) {
    double durationMs = title.pieceDurationMs() / clockRate;
    return Math.round(piece * durationMs) - Math.round(nextPiece * durationMs);
  }

  private void addTime(Metric metric, Metric gatedMetric, long timeMs, long durationMs) {
    measurements.add(metric, timeMs, durationMs);
    measurements.add(gatedMetric, timeMs, viewer.isGated ? durationMs : 0);
  }

  /** {@code endMs} is when the piece arrived, or when the viewer stopped waiting for it. */
  private void scorePiece(@Nullable Fetch fetch, long pieceTurnMs, long endMs) {
    long deadlineMs = getDeadlineMs(fetch, pieceTurnMs);
    int lateCount = endMs > deadlineMs ? 1 : 0;
    measurements.add(Metric.PIECES, deadlineMs, 1);
    measurements.add(Metric.LATE_PIECES, deadlineMs, lateCount);
    if (viewer.isGated) {
      measurements.add(Metric.GATED_PIECES, deadlineMs, 1);
      measurements.add(Metric.GATED_LATE_PIECES, deadlineMs, lateCount);
    }
    if (fetch != null) {
      boolean isStart = isAtFirstPiece && fetch.piece == nextPiece;
      if (isStart) {
        measurements.recordFirstPieceTime(pieceTurnMs, endMs);
      }
      measurements.add(
          isStart ? Metric.DIRECT_START_PIECES : Metric.DIRECT_PIECES,
          deadlineMs,
          fetch.isDirect ? 1 : 0);
      if (lateCount > 0) {
        recordStarvations(fetch, Math.max(deadlineMs, viewer.getConnectedSinceMs()), endMs);
      }
    }
  }

  /** Records the gaps before, between and after the deliveries, within the given period. */
  private void recordStarvations(Fetch fetch, long periodStartMs, long periodEndMs) {
    List<DeliveryGap> gaps = new ArrayList<>(fetch.laterGaps);
    gaps.add(new DeliveryGap(periodStartMs, fetch.firstDeliveryMs));
    gaps.add(new DeliveryGap(fetch.lastDeliveryMs, periodEndMs));
    for (DeliveryGap gap : gaps) {
      long startMs = Math.max(gap.startMs(), periodStartMs);
      long gapEndMs = Math.min(gap.endMs(), periodEndMs);
      if (gapEndMs - StarvationChecker.STARVATION_MS >= startMs) {
        measurements.getHistogram(Measurements.LONG_DELIVERY_GAP).recordValue(gapEndMs - startMs);
      }
      // While its generator lags, a viewer reaches no server on another host.
      while (gapEndMs - StarvationChecker.STARVATION_MS >= startMs) {
        int lagSecond = viewer.partition.laggingSeconds.nextSetBit((int) (startMs / 1_000));
        long endMs = lagSecond < 0 ? gapEndMs : Math.min(gapEndMs, lagSecond * 1_000L);
        if (endMs - StarvationChecker.STARVATION_MS >= startMs) {
          measurements.starvations.add(
              new StarvationChecker.Starvation(viewer.id, title.id(), fetch.piece, startMs, endMs));
        }
        startMs = endMs + 1_000;
      }
    }
  }

  private static long getDeadlineMs(@Nullable Fetch fetch, long pieceTurnMs) {
    return Math.min(pieceTurnMs, fetch == null ? NEVER : fetch.firstAttemptMs)
        + Timing.PIECE_DEADLINE_MS;
  }

  /** Reads few fetches of a long buffer: the piece is usually the oldest, the newest or absent. */
  private @Nullable Fetch findFetch(int piece) {
    if (piece > highestPiece || fetches.size() == 0) {
      return null;
    }
    if (fetches.get(0).piece == piece) {
      return fetches.get(0);
    }
    for (int i = fetches.size() - 1; i > 0; i--) {
      if (fetches.get(i).piece == piece) {
        return fetches.get(i);
      }
    }
    return null;
  }
}
