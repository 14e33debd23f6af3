package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Records in the catalogue that all trackers have been down at once. Their disks may then be old
 * copies, which lack assigned title ids. Thread-safe.
 */
final class ColdStartDetector {
  private static final NodeRpc.Method<Boolean, Boolean> IS_CHECKED =
      new NodeRpc.Method<>(
          "catalogue.isStartChecked", Boolean.class, Boolean.class, Duration.ofSeconds(2));

  private final ControlStore store;
  private volatile boolean isChecked;

  ColdStartDetector(ControlStore store) {
    this.store = store;
    store.getRpc().registerHandler(IS_CHECKED, _ -> isChecked);
  }

  /** Call with a confirmed copy. Only the first call that succeeds does anything. */
  synchronized void checkStart() throws InterruptedException {
    if (!isChecked && store.getValue(CatalogueEdit.NEXT_ID_KEY) != null && isColdStart()) {
      store.runTransaction(draft -> {
        draft.putValue(TitleIdGaps.COLD_START_KEY, "");
        return true;
      });
    }
    isChecked = true;
  }

  /** Earlier releases do not answer. If they are the majority, a rolling upgrade has begun. */
  private boolean isColdStart() throws InterruptedException {
    Layout layout = ControlBackup.parseLayout(store.getCopy());
    if (layout == null) {
      return false;
    }
    Map<Integer, Boolean> answers =
        store.getRpc().callNodes(layout.getMemberIds(), IS_CHECKED, true);
    List<Integer> hostIds = layout.getGroup(Layout.CONTROL_GROUP_ID).getHostIds();
    return !answers.containsValue(true)
        && 2 * hostIds.stream().filter(answers::containsKey).count() > hostIds.size();
  }
}
