package com.sowatch.tracker.control;

import com.sowatch.http.HttpError;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records that a tracker of another founding is in contact with this one. Both then refuse admin
 * writes, since the operator will keep only one of them.
 */
public final class OtherFounding {
  public static final String CODE = "other_founding";

  private static final String KEY = "control/other-founding";

  private OtherFounding() {}

  /** On the control leader, publishes the contacts that the members report. */
  static void recordContacts(ControlStore store, ClusterView view) throws InterruptedException {
    List<Integer> nodeIds = listNodeIds(view);
    String value = nodeIds.isEmpty() ? null : nodeIds.toString();
    if (!Objects.equals(value, store.getValue(KEY))) {
      store.runTransaction(draft -> {
        draft.putValue(KEY, value);
        return true;
      });
    }
  }

  /** Returns the nodes of other foundings that any member is in contact with. */
  public static List<Integer> listNodeIds(ClusterView view) {
    return view.reports().values().stream()
        .flatMap(report -> report.otherFoundingNodeIds().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the refusal of an admin write, or null. */
  static @Nullable HttpError findRefusal(ControlStore.Draft draft) {
    String nodeIds = draft.getValue(KEY);
    return nodeIds == null ? null : new HttpError(409, describeContact(nodeIds)).withCode(CODE);
  }

  public static String describeContact(Object nodeIds) {
    return ("nodes %s belong to another founding of this cluster, so admin writes are refused;"
            + " stop the trackers of the founding that you do not keep")
        .formatted(nodeIds);
  }
}
