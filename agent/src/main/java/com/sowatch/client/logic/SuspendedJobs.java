package com.sowatch.client.logic;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest jobs that no reader needs. They keep their bytes, in case a reader returns. */
final class SuspendedJobs {
  private static final int MAX_JOB_COUNT = 8;

  /** Oldest first. */
  private final List<PieceJob> jobs = new ArrayList<>();

  void addJob(PieceJob job) {
    if (job.hasReceivedBytes()) {
      jobs.add(job);
      if (jobs.size() > MAX_JOB_COUNT) {
        jobs.remove(0);
      }
    }
  }

  @Nullable PieceJob removeJob(int piece) {
    for (int i = 0; i < jobs.size(); i++) {
      if (jobs.get(i).getPiece() == piece) {
        return jobs.remove(i);
      }
    }
    return null;
  }
}
