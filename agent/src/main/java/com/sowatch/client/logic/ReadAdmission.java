package com.sowatch.client.logic;

import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Decides when a job that a reader needs may start a transfer. No read of blocks waits for the end
 * of another reader's piece. See journal/read-admission.md.
 */
final class ReadAdmission {
  /**
   * A reader waits this long for other readers' transfers. It then runs beside them, or ends the
   * one in its own piece.
   */
  static final int MAX_SHARED_WAIT_MS = 1_000;

  private final List<PieceJob> jobs;
  private final MemoryCache memory;
  private final LinkEstimator link;
  private final ObjLongConsumer<PieceJob> interrupter;

  /** {@code jobs} is the queue's own list. {@code interrupter} ends a job's transfers. */
  ReadAdmission(
      List<PieceJob> jobs,
      MemoryCache memory,
      LinkEstimator link,
      ObjLongConsumer<PieceJob> interrupter) {
    this.jobs = jobs;
    this.memory = memory;
    this.link = link;
    this.interrupter = interrupter;
  }

  /** A player's requests on demand overlap at once, as they would at a web server. */
  boolean admitRead(PieceJob job, int slotCount, long nowMs) {
    if (job.isOnDemand() && nowMs < ReadOrder.findAdmissionMs(job, jobs, link)) {
      return false;
    }
    boolean isOverdue = nowMs >= findOverdueMs(job);
    int maxCount = job.isOnDemand() || isOverdue ? Limits.MAX_LIST_SIZE : slotCount;
    for (int i = jobs.size() - 1; i >= 0 && link.getTransferCount() >= maxCount; i--) {
      PieceJob other = jobs.get(i);
      // Only a later read shows that an abandoned one will not be repeated.
      boolean mayBeRepeated =
          other.isLingering(nowMs) && other.getAbandonedMs() > job.getWaitingSinceMs();
      if (job.isAwaited() && !other.isAwaited() && !mayBeRepeated) {
        interrupter.accept(other, nowMs);
      }
    }
    if (isOverdue && link.getTransferCount() >= maxCount) {
      preemptTransfer(job, nowMs);
    }
    return link.getTransferCount() < maxCount;
  }

  /**
   * Whole pieces are of no use before their ends, so sharing the link would only delay them all.
   */
  long findOverdueMs(PieceJob job) {
    return job.isAwaited() && job.isIdle() && memory.canVerifyBlocks(job.getPiece())
        ? job.getWaitingSinceMs() + MAX_SHARED_WAIT_MS
        : Long.MAX_VALUE;
  }

  /**
   * More readers than transfers are served round-robin: if {@code job} has queued longest, it ends
   * a transfer that has delivered blocks for a piece's deadline.
   */
  private void preemptTransfer(PieceJob job, long nowMs) {
    PieceJob preempted = null;
    for (PieceJob other : jobs) {
      Attempt attempt = other.getAttempt();
      if (findOverdueMs(other) < findOverdueMs(job)) {
        return;
      }
      if (attempt != null
          && attempt.getProgressBytes() > Title.BLOCK_BYTES
          && nowMs - attempt.getStartMs() >= Timing.PIECE_DEADLINE_MS) {
        preempted = other;
      }
    }
    if (preempted != null) {
      interrupter.accept(preempted, nowMs);
    }
  }
}
