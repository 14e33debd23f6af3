package com.sowatch.client.logic;

import com.sowatch.client.logic.PieceRecord.LateCause;
import com.sowatch.client.logic.PieceRecord.SourceKind;
import com.sowatch.client.logic.PieceRecord.TransferRecord;
import com.sowatch.protocol.FailureKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The records of a viewer's latest pieces. Late ones are kept apart, so that they last longer. */
public final class PieceLog {
  public static final int MAX_TRANSFER_COUNT = 16;
  static final int MAX_TIMELY_COUNT = 200;
  private static final int MAX_LATE_COUNT = 50;

  private final ArrayDeque<PieceRecord> timelyRecords = new ArrayDeque<>();
  private final ArrayDeque<PieceRecord> lateRecords = new ArrayDeque<>();

  /** Returns the records in the order of their ends. */
  public List<PieceRecord> listRecords() {
    List<PieceRecord> records = new ArrayList<>(timelyRecords);
    records.addAll(lateRecords);
    records.sort(Comparator.comparingLong(record -> record.startMs() + record.durationMs()));
    return records;
  }

  void addTransfer(PieceJob job, Attempt attempt, int receivedBytes, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    if (job.transferRecords.size() < MAX_TRANSFER_COUNT) {
      job.transferRecords = new ArrayList<>(job.transferRecords);
      job.transferRecords.add(
          new TransferRecord(
              Long.toString(transfer.getSource().getSourceId()),
              findSourceKind(transfer.getSource()),
              transfer.startedMs,
              nowMs - transfer.startedMs,
              transfer.getOffset(),
              receivedBytes,
              attempt.failure));
    }
  }

  /** Ignores a job that nothing has waited for. */
  void addPiece(PieceJob job, boolean isComplete, boolean isLinkSlow, long nowMs) {
    long startMs = job.getWaitStartMs();
    if (startMs > nowMs) {
      return;
    }
    boolean isLate = job.isLate(nowMs);
    ArrayDeque<PieceRecord> records = isLate ? lateRecords : timelyRecords;
    if (records.size() == (isLate ? MAX_LATE_COUNT : MAX_TIMELY_COUNT)) {
      records.removeFirst();
    }
    records.addLast(
        new PieceRecord(
            job.getTitle().id(),
            job.getPiece(),
            startMs,
            nowMs - startMs,
            isComplete,
            isLate ? findLateCause(job.transferRecords, nowMs - startMs, isLinkSlow) : null,
            List.copyOf(job.transferRecords)));
    job.transferRecords = List.of();
  }

  private static LateCause findLateCause(
      List<TransferRecord> transfers, long durationMs, boolean isLinkSlow) {
    if (transfers.stream().anyMatch(transfer -> transfer.failure() == FailureKind.CORRUPT)) {
      return LateCause.CORRUPT_SOURCE;
    }
    if (transfers.stream().anyMatch(PieceLog::hasFailed)) {
      return LateCause.FAILED_SOURCE;
    }
    if (isLinkSlow) {
      return LateCause.SLOW_DOWNLINK;
    }
    long transferMs = transfers.stream().mapToLong(TransferRecord::durationMs).sum();
    return 2 * transferMs < durationMs ? LateCause.NO_SOURCE : LateCause.SLOW_SOURCE;
  }

  private static boolean hasFailed(TransferRecord transfer) {
    FailureKind failure = transfer.failure();
    return (failure == FailureKind.SLOW || failure == FailureKind.SUSPECTED)
        ? transfer.byteCount() == 0
        : failure != null;
  }

  private static SourceKind findSourceKind(Source source) {
    if (source instanceof DirectSource) {
      return source instanceof DirectSource.Origin ? SourceKind.ORIGIN : SourceKind.DIRECT_SERVER;
    }
    if (source.isServer()) {
      return SourceKind.SERVER;
    }
    return source.getRelay() == null ? SourceKind.PEER : SourceKind.RELAYED_PEER;
  }
}
