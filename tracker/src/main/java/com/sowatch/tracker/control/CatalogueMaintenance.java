package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Follows a tracker's copy of the catalogue, for the upgrade and the {@link RegistrationHold}. */
public final class CatalogueMaintenance {
  public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private final ControlStore store;
  private final RegistrationHold hold;

  /** {@code isRestart} is whether the tracker has started with data. */
  public CatalogueMaintenance(ControlStore store, boolean isRestart) {
    this.store = store;
    hold = new RegistrationHold(isRestart, System.nanoTime());
  }

  /** Call from one thread. */
  public void runStep() throws InterruptedException {
    if (!store.isFollowingLeader()) {
      return;
    }
    observeEpoch();
    store.getColdStartDetector().checkStart(store);
    if (store.isLeader()) {
      store.getFeatureVersion().completeUpgrade();
    }
    CatalogueMigration.appendUnsequencedRecords(store);
  }

  /**
   * Waits until followers have had time to report lost titles. A write's guard detects any later
   * epoch.
   */
  public void awaitReports() throws InterruptedException {
    checkStart();
    TimeUnit.NANOSECONDS.sleep(hold.getRemainingNs(System.nanoTime()));
  }

  /** Returns once the catalogue shows whether all trackers have restarted. */
  public void checkStart() throws InterruptedException {
    if (!store.isFollowingLeader()) {
      store.readLatestRevision();
    }
    observeEpoch();
    store.getColdStartDetector().checkStart(store);
  }

  private void observeEpoch() {
    hold.observeEpoch(ControlTable.getEpoch(store.getCopy().getRevision()), System.nanoTime());
  }
}
