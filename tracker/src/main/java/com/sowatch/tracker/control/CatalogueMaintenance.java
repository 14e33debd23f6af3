package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Follows a tracker's copy of the catalogue, for the upgrade and the {@link RegistrationHold}. */
public final class CatalogueMaintenance {
  public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private final ControlStore store;
  private final RegistrationHold hold;
  private final IntSupplier maxUsedTitleId;

  /**
   * {@code isRestart} is whether the tracker has started with data. {@code maxUsedTitleId} gives
   * the highest id that viewers' passes have named and the catalogue lacked.
   */
  public CatalogueMaintenance(ControlStore store, boolean isRestart, IntSupplier maxUsedTitleId) {
    this.maxUsedTitleId = maxUsedTitleId;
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
    reserveUsedIds();
  }

  /**
   * Waits until followers have had time to report lost titles. A write's guard detects any later
   * epoch.
   */
  public void awaitReports() throws InterruptedException {
    checkStart();
    TimeUnit.NANOSECONDS.sleep(hold.getRemainingNs(System.nanoTime()));
    reserveUsedIds();
  }

  /** Returns once the catalogue shows whether all trackers have restarted. */
  public void checkStart() throws InterruptedException {
    if (!store.isFollowingLeader()) {
      store.readLatestRevision();
    }
    observeEpoch();
    store.getColdStartDetector().checkStart(store);
  }

  /** Passes and caches of a lost history would take a later title with such an id for theirs. */
  private void reserveUsedIds() throws InterruptedException {
    int titleId = maxUsedTitleId.getAsInt();
    String nextId = Objects.requireNonNullElse(store.getValue(CatalogueEdit.NEXT_ID_KEY), "0");
    if (titleId >= Long.parseLong(nextId)) {
      new Catalogue(store)
          .runEdit(edit -> {
            edit.reserveLostIds(titleId);
            return true;
          });
    }
  }

  private void observeEpoch() {
    hold.observeEpoch(ControlTable.getEpoch(store.getCopy().getRevision()), System.nanoTime());
  }
}
