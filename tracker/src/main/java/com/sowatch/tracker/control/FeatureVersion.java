package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a rolling upgrade. Trackers of release dc6fd203 write the catalogue without its
 * history, so that starts only when every member runs a later release. Thread-safe.
 */
public final class FeatureVersion {
  static final String KEY = "feature-version";
  static final int CURRENT = 1;

  private static final Logger LOG = LoggerFactory.getLogger(FeatureVersion.class);
  static final NodeRpc.Method<Boolean, Integer> GET_VERSION =
      new NodeRpc.Method<>(
          "node.featureVersion", Boolean.class, Integer.class, Duration.ofSeconds(1));

  private final NodeRpc rpc;
  private final ControlStore store;

  FeatureVersion(NodeRpc rpc, ControlStore store) {
    this.rpc = rpc;
    this.store = store;
    rpc.registerHandler(GET_VERSION, _ -> CURRENT);
  }

  /** Returns what keeps the upgrade from completing, or null if only the migration may remain. */
  public @Nullable String findObstacle() throws InterruptedException {
    List<Integer> nodeIds = store.getValue(KEY) == null ? listOutdatedNodeIds() : List.of();
    return nodeIds.isEmpty()
        ? null
        : ("nodes %s are down or run an earlier release, so admin writes are paused; upgrade"
                + " them, or remove them with `sowatch node remove`")
            .formatted(nodeIds);
  }

  /**
   * Completes the upgrade, unless that is done; throws {@link ReplicationException} if it cannot.
   */
  public void completeUpgrade() throws InterruptedException {
    if (!CatalogueMigration.isComplete(store)) {
      store.confirmCopy();
      commitUpgrade();
    }
  }

  private void commitUpgrade() throws InterruptedException {
    String obstacle = findObstacle();
    if (obstacle != null) {
      throw new ReplicationException(obstacle);
    }
    synchronized (this) {
      if (!CatalogueMigration.isComplete(store)) {
        store.runTransaction(draft -> {
          if (draft.getValue(KEY) == null) {
            draft.putValue(KEY, Integer.toString(CURRENT));
          }
          return true;
        });
        CatalogueMigration.migrateTable(store);
        LOG.info("every tracker supports feature version {}; admin writes are open", CURRENT);
      }
    }
  }

  private List<Integer> listOutdatedNodeIds() throws InterruptedException {
    Layout layout = ControlBackup.parseLayout(store.getCopy());
    if (layout == null) {
      throw new ReplicationException("this tracker has no copy of the cluster's data yet");
    }
    Map<Integer, Integer> versions = rpc.callNodes(layout.getMemberIds(), GET_VERSION, true);
    return layout.getMemberIds().stream().filter(id -> !versions.containsKey(id)).toList();
  }
}
