package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sowatch.admin.TitleRecord;
import com.sowatch.alto.Topology;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Json;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A control table from a backup. A restore adopts its titles, policy, subscriptions and pinned
 * splits, but not its layout, so the cluster may have other trackers and another number of shards.
 */
public final class ControlBackup {
  public static final String FILE_NAME = "control-table.gz";

  /** The status of a restore that would replace maps or a policy without {@code overwrite}. */
  public static final int OVERWRITE_STATUS = 428;

  private static final int RECORDS_PER_TRANSACTION = 500;
  private static final String MAP_HEAD_KEY = "maps/head";
  private static final String SUBJECT = "restore";

  private final ControlTable table;
  private final List<TitleRecord> records;

  /** Throws {@link IOException} if {@code file} is damaged. Its last append may be incomplete. */
  public ControlBackup(Path file) throws IOException {
    this(loadTable(file));
  }

  ControlBackup(ControlTable table) {
    this(table, new CatalogueIndex(table).listRecords());
  }

  /** {@code records} are the titles of {@code table} to restore: all or none of each name's. */
  ControlBackup(ControlTable table, List<TitleRecord> records) {
    this.table = table;
    this.records = records;
  }

  private static ControlTable loadTable(Path file) throws IOException {
    var table = new ControlTable();
    if (!new TableFile(file, table).loadTable()) {
      throw new IOException(FILE_NAME + " is missing or damaged");
    }
    return table;
  }

  /** Returns the content of the file, with every write that was committed before the call. */
  public static byte[] encodeTable(ControlStore store) throws IOException, InterruptedException {
    String timeText = Long.toString(System.currentTimeMillis());
    new Catalogue(store).runEdit(_ -> true);
    ControlTable.Page page = store.getCopy().readAll();
    List<ControlTable.Entry> entries = new ArrayList<>(page.entries());
    entries.add(new ControlTable.Entry(BackupBounds.BACKUP_TIME_KEY, timeText, page.endRevision()));
    return TableFormat.encodeTable(
        new ControlTable.Page(entries, page.endRevision(), page.tableRevision()));
  }

  /** Returns the layout in a tracker's stored table, or null if it has none yet. */
  public static @Nullable Layout readLayout(Path file) throws IOException {
    var stored = new ControlTable();
    new TableFile(file, stored).loadTable();
    return parseLayout(stored);
  }

  public int getTitleCount() {
    return (int) records.stream().filter(TitleRecord::isCurrent).count();
  }

  public Map<String, String> getValues(String prefix) {
    return table.getValues(prefix);
  }

  WriteGuard restoreInto(ControlStore store, WriteGuard guard, boolean mayOverwrite)
      throws InterruptedException {
    return restoreInto(store, guard, mayOverwrite, System.currentTimeMillis());
  }

  /**
   * Restores the policy and the titles. It may be repeated after a failure.
   *
   * @param mayOverwrite whether it may replace maps and a policy
   * @param nowMs the Unix time that the epoch and the routing version are taken from
   * @return the guard of the request's remaining steps
   */
  public WriteGuard restoreInto(
      ControlStore store, WriteGuard guard, boolean mayOverwrite, long nowMs)
      throws InterruptedException {
    var catalogue = new Catalogue(store);
    catalogue.runEdit(edit -> {
      if (edit.getDraft().claimSubject(guard, SUBJECT)) {
        checkTarget(store, edit, mayOverwrite);
        startRestore(store, edit, guard, nowMs);
      }
      return true;
    });
    WriteGuard laterGuard = guard.rebaseOnSubject(store, SUBJECT);
    restoreBounds(catalogue);
    restoreTitles(store);
    return laterGuard;
  }

  private void restoreBounds(Catalogue catalogue) throws InterruptedException {
    for (var batch :
        Iterables.partition(groupRecordsByName().entrySet(), RECORDS_PER_TRANSACTION)) {
      catalogue.runEdit(edit -> {
        batch.forEach(
            each -> BackupBounds.restoreBound(edit, table, each.getKey(), each.getValue()));
        return true;
      });
    }
  }

  private Map<String, List<TitleRecord>> groupRecordsByName() {
    return records.stream().collect(Collectors.groupingBy(record -> record.entry().name()));
  }

  /** Merges the titles, in the order of the operators' writes. It may be repeated. */
  void restoreTitles(ControlStore store) throws InterruptedException {
    var catalogue = new Catalogue(store);
    Map<String, List<TitleRecord>> recordsByName = groupRecordsByName();
    for (List<TitleRecord> batch :
        Iterables.partition(Iterables.concat(recordsByName.values()), RECORDS_PER_TRANSACTION)) {
      catalogue.runEdit(edit -> {
        var restorer = new DecisionRestorer(table, edit);
        for (TitleRecord record : batch) {
          if (!edit.mergeRecord(record, restorer.hasDecisions(record))) {
            throw describeConflict(requireNonNull(edit.findRecord(record.getId())));
          }
        }
        for (TitleRecord record : batch) {
          restorer.restoreTitle(record);
          String name = record.entry().name();
          List<TitleRecord> nameRecords = requireNonNull(recordsByName.get(name));
          if (record.equals(nameRecords.getLast())) {
            restorer.restoreName(name, nameRecords, store.getCatalogueIndex().listRecords(name));
          }
        }
        return true;
      });
    }
  }

  /** Splits again the titles whose pins have not ended, over as many shards as there are. */
  public void restoreSplits(ControlPlane control, WriteGuard guard, Topology topology)
      throws InterruptedException {
    Layout layout = parseLayout(table);
    if (layout == null) {
      return;
    }
    int shardCount = control.getRouting().directory().getShardCount();
    for (Map.Entry<Integer, TitleSplit> split : layout.splits().entrySet()) {
      long remainingMs =
          layout.splitPinsMs().getOrDefault(split.getKey(), 0L) - System.currentTimeMillis();
      int partitionCount = Math.min(split.getValue().partitions().size(), shardCount);
      if (remainingMs > 0 && partitionCount > 1) {
        new Operations(control)
            .splitTitle(
                guard, split.getKey(), partitionCount, Duration.ofMillis(remainingMs), topology);
      }
    }
  }

  private void checkTarget(ControlStore store, CatalogueEdit edit, boolean mayOverwrite) {
    // This also makes the transaction commit only if no title is registered after the check.
    edit.reserveIds(records.stream().mapToInt(TitleRecord::getId).max().orElse(-1));
    for (TitleRecord record : records) {
      TitleRecord known = store.getCatalogueIndex().findRecord(record.getId());
      if (known != null && !known.entry().equals(record.entry())) {
        throw describeConflict(known);
      }
    }
    ShardPolicy policy = edit.getPolicy().getPolicy().withWithdrawnTitleIds(Set.of());
    if (!mayOverwrite
        && (edit.getDraft().getValue(MAP_HEAD_KEY) != null
            || !policy.equals(ShardPolicy.DEFAULT))) {
      throw new UncheckedIOException(
          new HttpError(OVERWRITE_STATUS, "the restore replaces this cluster's maps and policy"));
    }
  }

  /** The new epoch refuses earlier requests, and skips the ids given out after the backup. */
  private void startRestore(ControlStore store, CatalogueEdit edit, WriteGuard guard, long nowMs) {
    ControlStore.Draft draft = edit.getDraft();
    if (draft.getValue(ControlPlane.LAYOUT_KEY) == null) {
      throw new ReplicationException("the cluster has not formed yet; start all of its seeds");
    }
    List.of("policy", "maps", "splits").forEach(category -> guard.checkCategory(draft, category));
    draft.startEpoch(
        Math.max(
            ControlTable.getEpoch(table.getRevision()) + 1, TimeUnit.MILLISECONDS.toHours(nowMs)));
    RoutingVersion.writeRestoredVersion(draft, store.getCopy(), table, nowMs);
    edit.retainDecisions();
    BackupBounds.writeLostPeriod(edit, table, groupRecordsByName(), nowMs);
    edit.getPolicy()
        .setPolicy(PolicyMirror.parsePolicy(table.getEntry(ControlPlane.POLICY_KEY).value()));
  }

  private static UncheckedIOException describeConflict(TitleRecord known) {
    return new UncheckedIOException(
        new HttpError(
            409,
            "title %d is \"%s\" here, and other content in the backup; restore into a new cluster, before a server or account service reaches it"
                .formatted(known.getId(), known.entry().name())));
  }

  static @Nullable Layout parseLayout(ControlTable table) {
    String layout = table.getEntry(ControlPlane.LAYOUT_KEY).value();
    return layout == null ? null : Json.MAPPER.readValue(layout, Layout.class);
  }
}
