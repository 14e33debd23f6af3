package com.sowatch.client.logic;

import java.util.List;

/**
 * The order of reads on demand that compete for a full link, the most urgent first. One that only
 * fills the buffer lets one that playback needs go first. It ends no later for that, since the link
 * is full either way. See journal/blocks.md.
 */
enum ReadOrder {
  /** It does not continue an earlier read, so playback probably stands still for it. */
  AFTER_JUMP,
  /** It began during such a read, and playback may need it too. */
  BEHIND_JUMP,
  /** It began while another read, perhaps after a jump, was waiting for the file index. */
  BEHIND_LOOKUP,
  NORMAL;

  private static final int MAX_YIELD_MS = 1_000;
  private static final int MAX_LOOKUP_MS = 300;

  /** Returns the order of a read that continues an earlier one, beside {@code jobs}. */
  static ReadOrder classifyContinuation(List<PieceJob> jobs, MemoryCache memory) {
    if (jobs.stream().anyMatch(job -> job.isAwaited() && job.getOrder() == AFTER_JUMP)) {
      return BEHIND_JUMP;
    }
    return memory.isLocatingFile() ? BEHIND_LOOKUP : NORMAL;
  }

  /**
   * Returns the time from which {@code job}, which is one of {@code jobs}, may start a transfer.
   */
  static long findAdmissionMs(PieceJob job, List<PieceJob> jobs, LinkEstimator link) {
    if (!job.isAwaited() || job.getAttemptCount() > 0 || !(link.isSlow() || job.isProbe())) {
      return Long.MIN_VALUE;
    }
    if (jobs.stream().anyMatch(other -> shouldYield(job, other))) {
      return job.getAwaitedMs() + MAX_YIELD_MS;
    }
    return job.getOrder() == BEHIND_LOOKUP ? job.getAwaitedMs() + MAX_LOOKUP_MS : Long.MIN_VALUE;
  }

  /** A probe's short ranges cannot fill the link alone, so they run beside a long transfer. */
  private static boolean shouldYield(PieceJob job, PieceJob other) {
    return other.isAwaited()
        && other.isProbe() == job.isProbe()
        && other.getOrder() != BEHIND_LOOKUP
        && other.getOrder().compareTo(job.getOrder()) < 0;
  }
}
