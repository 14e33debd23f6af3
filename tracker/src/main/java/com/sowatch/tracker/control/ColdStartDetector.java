package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records in the catalogue that all trackers have been down at once. Their disks may then be old
 * copies, which lack assigned title ids, withdrawals or the discard of a report. Thread-safe.
 */
final class ColdStartDetector {
  /** The Unix time in ms of the latest cold start or epoch. No later write has been lost. */
  static final String START_KEY = "titles/start";

  private static final NodeRpc.Method<Boolean, Boolean> IS_CHECKED =
      new NodeRpc.Method<>(
          "catalogue.isStartChecked", Boolean.class, Boolean.class, Duration.ofSeconds(2));

  private final NodeRpc rpc;
  private volatile boolean isChecked;

  ColdStartDetector(NodeRpc rpc) {
    this.rpc = rpc;
    rpc.registerHandler(IS_CHECKED, _ -> isChecked);
  }

  /** Call with a confirmed copy. It writes at most once for each epoch. */
  synchronized void checkStart(ControlStore store) throws InterruptedException {
    ControlTable table = store.getCopy();
    boolean isCold = !isChecked && isColdStart(ControlBackup.parseLayout(table));
    if (isCold || isFromEarlierEpoch(table.getEntry(START_KEY), table)) {
      store.runTransaction(draft -> {
        if (isCold && draft.getValue(CatalogueEdit.NEXT_ID_KEY) != null) {
          draft.putValue(TitleIdGaps.COLD_START_KEY, "");
        }
        if (isCold || isFromEarlierEpoch(draft.getEntry(START_KEY), table)) {
          draft.putValue(START_KEY, Long.toString(System.currentTimeMillis()));
        }
        return true;
      });
    }
    isChecked = true;
  }

  private static boolean isFromEarlierEpoch(ControlTable.Entry entry, ControlTable table) {
    return ControlTable.getEpoch(entry.revision()) < ControlTable.getEpoch(table.getRevision());
  }

  private boolean isColdStart(@Nullable Layout layout) throws InterruptedException {
    return layout != null
        && isColdStart(
            layout.getMemberIds(), layout.getGroup(Layout.CONTROL_GROUP_ID).getHostIds());
  }

  /**
   * Throws {@link ReplicationException} if too few of the control group's {@code hostIds} answer.
   */
  boolean isColdStart(List<Integer> memberIds, List<Integer> hostIds) throws InterruptedException {
    Map<Integer, Boolean> answers = rpc.callNodes(memberIds, IS_CHECKED, true);
    if (answers.containsValue(true)) {
      return false;
    }
    List<Integer> silentIds = hostIds.stream().filter(id -> !answers.containsKey(id)).toList();
    if (2 * silentIds.size() < hostIds.size()) {
      return true;
    }
    throw new ReplicationException(
        "no title id can be assigned until nodes " + silentIds + " answer");
  }
}
