package com.sowatch.tracker.control;

import com.sowatch.admin.Founding;
import com.sowatch.http.HttpError;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster at an operator's request; nothing else does. One atomic write of this tracker's
 * copy commits the whole first table. The other seeds then join as empty trackers always do, and
 * the first control leader takes over the copy. See journal/explicit-founding.md.
 */
public final class ClusterFounder {
  public static final String INITIALIZED_CODE = "already_initialized";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterFounder.class);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(20);

  private final ControlStore store;
  private final Seeds seeds;

  /** Stores a backup's maps on the seeds at {@code adminUrls}, under a new version. */
  @FunctionalInterface
  public interface MapStager {
    FirstTable.StagedMaps stageMaps(List<URI> adminUrls, long minVersion)
        throws IOException, InterruptedException;
  }

  /** A backup to found from. {@code timeMs} is the Unix time that its versions are taken from. */
  public record Backup(ControlBackup table, MapStager maps, long timeMs) {}

  ClusterFounder(ControlStore store, Seeds seeds) {
    this.store = store;
    this.seeds = seeds;
  }

  /** Returns the base of a request, which identifies the seeds' processes and earlier attempts. */
  public long readBase() throws IOException, InterruptedException {
    return computeBase(seeds.collectStates());
  }

  /**
   * Returns once the cluster accepts writes. A repetition succeeds if it has the founding's request
   * id, or precedes the first admin write. After a {@link ReplicationException} the cluster may be
   * founded, and then has the whole backup.
   */
  public Founding foundCluster(WriteHeaders headers, @Nullable Backup backup)
      throws IOException, InterruptedException {
    List<Seeds.State> states = seeds.collectStates();
    Seeds.State used = states.stream().filter(each -> each.data() != null).findAny().orElse(null);
    if (used == null) {
      if (headers.base() != computeBase(states)) {
        throw Seeds.describeChange();
      }
      ControlTable.Page table = createTable(states, backup, headers.requestId());
      seeds.commitTable(states, table);
      LOG.info("founded the cluster {}", backup == null ? "empty" : "from a backup");
      return awaitFormation(table);
    }
    // A seed that has the table of an interrupted request passes it on at once.
    awaitCopy();
    if (findRepeatedFounding(headers, backup) != null) {
      awaitLeader();
      Founding founding = findRepeatedFounding(headers, backup);
      if (founding != null) {
        return founding;
      }
    }
    String evidence =
        backup != null && findOriginWithSource(backup) != null
            ? "an earlier request founded it from this backup, and other writes have followed"
            : "node %d %s".formatted(used.node().id(), used.data());
    throw new HttpError(
            409,
            ("the cluster is already initialized, and nothing was changed: %s. To found"
                    + " another, stop every tracker, and move the seeds' data directories aside")
                .formatted(evidence))
        .withCode(INITIALIZED_CODE);
  }

  private @Nullable Founding findRepeatedFounding(WriteHeaders headers, @Nullable Backup backup) {
    FirstTable.Origin origin = findOriginWithSource(backup);
    return origin != null
            && (headers.requestId().equals(origin.requestId())
                || !FirstTable.hasAdminWrite(store.getCopy()))
        ? origin.founding()
        : null;
  }

  /** Returns the cluster's origin if it was founded from {@code backup}, or empty for null. */
  private FirstTable.@Nullable Origin findOriginWithSource(@Nullable Backup backup) {
    FirstTable.Origin origin = FirstTable.findOrigin(store.getCopy());
    String digest = backup == null ? null : backup.table.getDigest();
    return origin != null && Objects.equals(origin.backupDigest(), digest) ? origin : null;
  }

  private static long computeBase(List<Seeds.State> states) {
    return TermHistory.hashText(states.stream().map(Seeds.State::nonce).toList().toString());
  }

  private static ControlTable.Page createTable(
      List<Seeds.State> states, @Nullable Backup backup, String requestId)
      throws IOException, InterruptedException {
    Seeds.State first = states.getFirst();
    for (Seeds.State state : states) {
      // Two foundings exclude each other only through the seeds that they share.
      if (!state.seedIds().equals(first.seedIds()) || state.shardCount() != first.shardCount()) {
        throw new HttpError(
            409,
            "%s, but %s; give all seeds the same seeds and shard_count"
                .formatted(describeSettings(first), describeSettings(state)));
      }
    }
    List<TrackerNode> nodes = states.stream().map(Seeds.State::node).toList();
    Layout layout = Layout.foundCluster(nodes, first.shardCount());
    if (backup == null) {
      return FirstTable.createEmpty(layout, requestId);
    }
    long minMapVersion =
        Math.max(
            backup.timeMs, LostVersions.readVersions(backup.table.getTable()).mapVersion() + 1);
    FirstTable.StagedMaps maps =
        backup.maps.stageMaps(nodes.stream().map(TrackerNode::adminUrl).toList(), minMapVersion);
    return FirstTable.createFromBackup(layout, backup.table, maps, backup.timeMs, requestId);
  }

  private static String describeSettings(Seeds.State state) {
    return "node %d has seeds %s and shard_count %d"
        .formatted(state.node().id(), new TreeSet<>(state.seedIds()), state.shardCount());
  }

  private Founding awaitFormation(ControlTable.Page page) throws InterruptedException {
    var table = new ControlTable();
    table.applyPage(page, true);
    awaitLeader();
    return Objects.requireNonNull(FirstTable.findOrigin(table)).founding();
  }

  private void awaitCopy() throws InterruptedException {
    if (store.getCopy().getRevision() == 0) {
      var _ = store.getBarrier().awaitConfirmation(Duration.ofSeconds(4));
    }
  }

  private void awaitLeader() throws InterruptedException {
    if (!store.getBarrier().awaitConfirmation(FORMATION_TIMEOUT)) {
      throw new ReplicationException(
          "the cluster is founded, but its control group has no leader yet; it needs every seed,"
              + " so see `sowatch status`");
    }
  }
}
