package com.sowatch.admin;

import com.sowatch.http.HttpError;
import java.io.IOException;
import java.util.Set;

/**
 * What followers have reported of a divergence.
 *
 * @param isIncomplete whether a follower may be in the middle of a large report
 * @param withdrawnNames the names that followers have withdrawn or deleted, and the trackers have
 *     not
 */
public record ReportState(boolean isIncomplete, Set<String> withdrawnNames) {
  public static final String PATH = "/v1/catalogue/report-state";

  /** A tracker of 92c502a9 lacks the route during an upgrade. */
  public static ReportState fetchState(AdminClient admin) throws IOException {
    try {
      return admin.getJsonOrStale(PATH, ReportState.class, () -> {});
    } catch (HttpError e) {
      if (e.getStatus() != 404) {
        throw e;
      }
      return new ReportState(false, Set.of());
    }
  }
}
