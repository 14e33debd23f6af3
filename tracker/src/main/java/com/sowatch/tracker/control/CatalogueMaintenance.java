package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Follows a tracker's copy of the catalogue, for the {@link RegistrationHold} and the {@link
 * PolicyMirror}.
 */
public final class CatalogueMaintenance {
  public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private final ControlStore store;
  private final Catalogue catalogue;
  private final RegistrationHold hold;
  private final UntimedWrites untimedWrites;
  private Set<Integer> mirroredIds = Set.of();

  /** {@code isRestart} is whether the tracker has started with data. */
  public CatalogueMaintenance(ControlStore store, boolean isRestart) {
    this.store = store;
    catalogue = new Catalogue(store);
    untimedWrites = new UntimedWrites(store);
    hold = new RegistrationHold(isRestart, System.nanoTime());
  }

  /** Call from one thread. */
  public void runStep() throws InterruptedException {
    if (!store.isFollowingLeader()) {
      return;
    }
    observeEpoch();
    store.getColdStartDetector().checkStart(store);
    catalogue.adoptEarlierRelease();
    untimedWrites.assignTimes();
    Set<Integer> unavailableIds = catalogue.getUnavailableIds();
    if (store.isLeader() && !unavailableIds.equals(mirroredIds)) {
      catalogue.mirrorWithdrawals();
      mirroredIds = unavailableIds;
    }
  }

  /** Waits until the catalogue may assign ids. A write's guard detects any later epoch. */
  public void awaitReturnedIds() throws InterruptedException {
    if (!store.isFollowingLeader()) {
      store.readLatestRevision();
    }
    observeEpoch();
    store.getColdStartDetector().checkStart(store);
    TimeUnit.NANOSECONDS.sleep(hold.getRemainingNs(System.nanoTime()));
  }

  private void observeEpoch() {
    hold.observeEpoch(ControlTable.getEpoch(store.getCopy().getRevision()), System.nanoTime());
  }
}
