package com.sowatch.tracker.control;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import java.io.UncheckedIOException;

/**
 * Keeps a forced recovery from running after later writes. Unlike a {@link WriteGuard}, it needs no
 * quorum.
 */
public final class RecoveryGuard {
  public static final String BASE_PATH = "/v1/recovery/revision";

  private RecoveryGuard() {}

  /** Returns the position of the latest copy on any running tracker. */
  public static long readBase(ControlPlane control) throws InterruptedException {
    var _ = control.collectLatestView();
    return TermHistory.fromTable(control.getStore().getCopy()).getPosition();
  }

  /** Returns the request check of {@link Operations#recoverQuorum}. */
  public static Runnable createCheck(HttpCall call, ControlStore store) throws HttpError {
    long base = WriteHeaders.fromCall(call, BASE_PATH).base();
    return () -> {
      // Without a quorum, no later write shows that the operator has decided otherwise.
      if (call.isInputClosed()) {
        throw new UncheckedIOException(
            new HttpError(
                503, "the client has closed its connection, so it abandoned the request"));
      }
      Long baseRevision = TermHistory.fromTable(store.getCopy()).findRevision(base);
      if (baseRevision == null || findConflictRevision(store) > baseRevision) {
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
