package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.SignedTitleRecord;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the trackers of a follower's diverged records, and learns which of them the operator has
 * resolved. Not thread-safe.
 */
final class DivergenceReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceReporter.class);

  /** Between two polls, so that a large report delays no withdrawal. */
  private static final int MAX_STEP_BATCH_COUNT = 4;

  /** A rollback can lose a report without a trace in the polls, so reports are repeated. */
  private static final int MIN_REPEAT_INTERVAL_MS = 60_000;

  private static final int REPEAT_INTERVAL_MS_PER_RECORD = 100;

  private final AdminClient admin;
  private final String followerId;

  /** The records that the trackers have called pending since {@code resolutionId}. */
  private final Set<SignedTitleRecord> reportedRecords = new HashSet<>();

  private String resolutionId = "";
  private long repeatMs;
  private boolean hasBacklog;

  DivergenceReporter(AdminClient admin, String followerId) {
    this.admin = admin;
    this.followerId = followerId;
  }

  /** Call after each {@code update} from a current tracker. Returns resolved records. */
  Set<SignedTitleRecord> reportRecords(CatalogueCopy copy, CatalogueUpdate update, long nowMs)
      throws IOException {
    List<SignedTitleRecord> diverged = copy.getDivergedRecords();
    if (update.isSnapshot()
        || !update.isDiverged()
        || !update.resolutionId().equals(resolutionId)
        || nowMs >= repeatMs) {
      reportedRecords.clear();
      resolutionId = update.resolutionId();
      repeatMs =
          nowMs + MIN_REPEAT_INTERVAL_MS + (long) REPEAT_INTERVAL_MS_PER_RECORD * diverged.size();
    }
    List<List<SignedTitleRecord>> batches =
        DivergenceReport.partitionRecords(
            diverged.stream().filter(signed -> !reportedRecords.contains(signed)).toList());
    List<SignedTitleRecord> records =
        batches.stream().limit(MAX_STEP_BATCH_COUNT).flatMap(List::stream).toList();
    hasBacklog = batches.size() > MAX_STEP_BATCH_COUNT;
    List<SignedTitleRecord> pending = admin.reportDivergedRecords(followerId, records);
    if (!pending.isEmpty() && reportedRecords.isEmpty()) {
      LOGGER.error(
          "The catalogue has diverged: the trackers lack writes to up to {} title records, such as"
              + " that of \"{}\". No file is deleted, and both histories' withdrawals apply. Run"
              + " `sowatch catalogue diff`, and then `import` or `discard`",
          diverged.size(),
          pending.getFirst().record().entry().name());
    }
    reportedRecords.addAll(pending);
    Set<SignedTitleRecord> resolved = new HashSet<>(records);
    pending.forEach(resolved::remove);
    return resolved;
  }

  /** Returns whether records may be waiting for the next report. */
  boolean hasBacklog() {
    return hasBacklog;
  }
}
