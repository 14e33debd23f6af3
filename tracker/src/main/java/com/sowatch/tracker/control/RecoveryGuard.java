package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import java.io.UncheckedIOException;

/**
 * Keeps a forced recovery from running after later writes. Unlike a {@link WriteGuard}, it needs no
 * quorum.
 */
public final class RecoveryGuard {
  private RecoveryGuard() {}

  /** Returns the revision of the latest copy on any running tracker. */
  public static long findBaseRevision(ControlPlane control) throws InterruptedException {
    return ControlRecovery.findMostRecent(control.collectView().reports()).controlRevision();
  }

  /** Returns the request check of {@link Operations#recoverQuorum}. */
  public static Runnable createCheck(HttpCall call, ControlStore store) {
    String baseText = call.findRequestHeader(AdminClient.BASE_REVISION_HEADER);
    long baseRevision = baseText == null ? Long.MAX_VALUE : WriteGuard.parseBaseRevision(baseText);
    return () -> {
      WriteGuard.checkClientWaits(call);
      if (findConflictRevision(store) > baseRevision) {
        throw new UncheckedIOException(
            new HttpError(
                409,
                "the cluster has changed since this recovery was requested; check `sowatch status`,"
                    + " and repeat the command if it still applies",
                true));
      }
    };
  }

  /** A recovery of the control group can lose any write. Others reverse only the nodes' states. */
  private static long findConflictRevision(ControlStore store) {
    ControlTable copy = store.getCopy();
    return store.isFollowingLeader()
        ? Math.max(
            copy.getEntry(Transaction.EPOCH_KEY).revision(),
            copy.getEntry(WriteGuard.KEY_PREFIX + "nodes/").revision())
        : copy.getRevision();
  }
}
