package com.sowatch.tracker.control;

import com.sowatch.admin.Founding;
import com.sowatch.alto.Topology;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Replica;
import com.sowatch.replication.transport.FoundingGuard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The control table with which a cluster is founded. No I/O. */
public final class FirstTable {
  private static final String ORIGIN_KEY = "control/origin";
  private static final String FOUNDING_TIME_KEY = "control/founding-time";

  /** What describes the backup's trackers. Its servers stay, so that they count as down. */
  private static final List<String> DROPPED_PREFIXES =
      List.of("control/", "guards/", "maps/", "split-codes");

  /** How the cluster was founded. {@code backupDigest} is null without a backup. */
  record Origin(Founding founding, @Nullable String backupDigest, @Nullable String requestId) {}

  /**
   * A backup's maps, stored on the seeds under a new version.
   *
   * @param values the keys that name the version and the subscriptions
   * @param missingVersion see {@link Founding}
   */
  public record StagedMaps(
      Topology topology, Map<String, String> values, long backupVersion, long missingVersion) {}

  private FirstTable() {}

  static ControlTable.Page createEmpty(Layout layout, String requestId) {
    var origin =
        new Origin(new Founding(FoundingGuard.createFoundingId(), 0, 0, 0, 0), null, requestId);
    return createPage(List.of(), createValues(layout, origin, System.currentTimeMillis()), 1);
  }

  /**
   * Takes the backup's entries unchanged, so the catalogue's followers find their history in it.
   * The new epoch skips the title ids that were assigned after the backup.
   *
   * @param nowMs the Unix time that the epoch and the routing version are taken from
   */
  static ControlTable.Page createFromBackup(
      Layout layout, ControlBackup backup, StagedMaps maps, long nowMs, String requestId) {
    ControlTable table = backup.getTable();
    var founding =
        new Founding(
            FoundingGuard.createFoundingId(),
            backup.countTitles(),
            maps.backupVersion,
            maps.topology.getVersion(),
            maps.missingVersion);
    Map<String, String> values =
        createValues(
            copyPinnedSplits(layout, ControlBackup.parseLayout(table), maps.topology),
            new Origin(founding, backup.getDigest(), requestId),
            nowMs);
    values.putAll(maps.values);
    values.putAll(
        RoutingVersion.planRaise(LostVersions.readVersions(table).routingVersion(), nowMs));
    values.put(Ancestry.KEY, Json.toText(Ancestry.fromBackup(backup, nowMs)));
    values.put(Transaction.EPOCH_KEY, "");
    List<ControlTable.Entry> entries =
        table.readAll().entries().stream()
            .filter(entry -> !values.containsKey(entry.key()))
            .filter(entry -> DROPPED_PREFIXES.stream().noneMatch(entry.key()::startsWith))
            .toList();
    long epoch =
        Math.max(
            ControlTable.getEpoch(table.getRevision()) + 1, TimeUnit.MILLISECONDS.toHours(nowMs));
    return createPage(entries, values, ControlTable.getFirstRevision(epoch));
  }

  /** Returns null if {@code table} is empty, or an earlier release founded it. */
  static @Nullable Origin findOrigin(ControlTable table) {
    String text = table.getEntry(ORIGIN_KEY).value();
    return text == null ? null : Json.MAPPER.readValue(text, Origin.class);
  }

  /** Returns a Unix time, or null if {@code table} is empty or an earlier release founded it. */
  static @Nullable Long findFoundingTimeMs(ControlTable table) {
    String text = table.getEntry(FOUNDING_TIME_KEY).value();
    return text == null ? null : Long.valueOf(text);
  }

  static boolean hasAdminWrite(ControlTable table) {
    return !table.getValues(WriteGuard.KEY_PREFIX).isEmpty();
  }

  private static Map<String, String> createValues(Layout layout, Origin origin, long nowMs) {
    return new HashMap<>(
        Map.of(
            ControlPlane.LAYOUT_KEY,
            Json.toText(layout),
            TermOpening.FOUNDING_ID_KEY,
            origin.founding.foundingId(),
            FeatureVersion.KEY,
            Integer.toString(FeatureVersion.CURRENT),
            FOUNDING_TIME_KEY,
            Long.toString(nowMs),
            ORIGIN_KEY,
            Json.toText(origin)));
  }

  private static ControlTable.Page createPage(
      List<ControlTable.Entry> earlierEntries, Map<String, String> values, long revision) {
    List<ControlTable.Entry> entries = new ArrayList<>(earlierEntries);
    values.forEach((key, value) -> entries.add(new ControlTable.Entry(key, value, revision)));
    return new ControlTable.Page(entries, revision, revision);
  }

  /** Splits again the titles whose pins have not ended, over as many shards as there are. */
  private static Layout copyPinnedSplits(Layout layout, @Nullable Layout old, Topology topology) {
    if (old == null) {
      return layout;
    }
    RoutingTable routing = layout.createRouting(0, _ -> Replica.NO_LEADER);
    TrackerDirectory directory = routing.directory();
    Map<Integer, TitleSplit> splits = new HashMap<>();
    Map<Integer, Long> pinsMs = new HashMap<>();
    old.splits()
        .forEach((titleId, split) -> {
          long untilMs = old.splitPinsMs().getOrDefault(titleId, 0L);
          int partitionCount = Math.min(split.partitions().size(), directory.getShardCount());
          if (untilMs > System.currentTimeMillis() && partitionCount > 1) {
            splits.put(titleId, Operations.planSplit(directory, titleId, partitionCount, topology));
            pinsMs.put(titleId, untilMs);
          }
        });
    return layout.withSplits(splits, pinsMs);
  }
}
