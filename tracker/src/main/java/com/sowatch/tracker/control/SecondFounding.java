package com.sowatch.tracker.control;

import com.google.common.collect.Lists;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.map.ControlMapCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The control table of another founding. Its writes have no order relative to this cluster's, so it
 * merges only if each of them is to a title name that this cluster lacks or agrees on.
 */
final class SecondFounding {
  static final String REFUSAL_PREFIX =
      "the cluster was founded twice, and cannot merge the other founding: ";

  private static final String TITLE_GUARD_PREFIX = WriteGuard.KEY_PREFIX + "titles/";
  private static final int RECORDS_PER_TRANSACTION = 200;

  private final ControlTable table;
  private final CatalogueIndex index;

  record Summary(List<Integer> memberIds, long epoch) {
    static Summary fromTable(ControlTable table) {
      Layout layout = ControlBackup.parseLayout(table);
      return new Summary(
          layout == null ? List.of() : layout.getMemberIds(),
          ControlTable.getEpoch(table.getRevision()));
    }

    /** Returns why this founding may be the one that the operator keeps, or an empty string. */
    String findAmbiguity(Layout targetLayout) {
      if (epoch > 0) {
        return "it was restored or recovered";
      }
      // A proper subset, so that two foundings cannot each end the other.
      List<Integer> targetIds = targetLayout.getMemberIds();
      return targetIds.containsAll(memberIds) && targetIds.size() > memberIds.size()
          ? ""
          : "its members are " + memberIds;
    }
  }

  SecondFounding(ControlTable table) {
    this.table = table;
    index = new CatalogueIndex(table);
  }

  /** Throws {@link ReplicationException} if a merge would lose a write of either cluster. */
  void checkMerge(ControlStore target, Layout targetLayout) {
    checkSettings(targetLayout);
    listNames().forEach(name -> listMissingRecords(name, target.getCatalogueIndex()));
  }

  /** Commits the titles under their ids, or throws as {@link #checkMerge} does. */
  void mergeTitles(ControlStore target, Layout targetLayout) throws InterruptedException {
    checkMerge(target, targetLayout);
    for (List<String> names : partitionNames()) {
      new Catalogue(target)
          .runEdit(edit -> {
            var restorer = new DecisionRestorer(table, edit);
            for (String name : names) {
              edit.findCurrentRecord(name); // A concurrent registration then fails the transaction.
              List<TitleRecord> records = listMissingRecords(name, target.getCatalogueIndex());
              for (TitleRecord record : records) {
                checkCondition(
                    edit.mergeRecord(record, restorer.hasDecisions(record)),
                    "both use title id " + record.getId());
              }
              records.forEach(restorer::restoreTitle);
              if (!records.isEmpty()) {
                restorer.restoreName(name, records, List.of());
              }
            }
            return true;
          });
    }
  }

  private void checkSettings(Layout targetLayout) {
    String cause = Summary.fromTable(table).findAmbiguity(targetLayout);
    checkCondition(cause.isEmpty(), cause);
    ShardPolicy policy = PolicyMirror.parsePolicy(table.getEntry(ControlPlane.POLICY_KEY).value());
    checkCondition(
        table.getEntry(ControlMapCluster.HEAD_KEY).value() == null
            && policy.withWithdrawnTitleIds(Set.of()).equals(ShardPolicy.DEFAULT),
        "it has maps or a policy");
    for (String key : table.getValues(WriteGuard.KEY_PREFIX).keySet()) {
      checkCondition(
          key.startsWith(TITLE_GUARD_PREFIX),
          "it has a write to " + key.substring(WriteGuard.KEY_PREFIX.length()));
    }
  }

  /** Keeps each name's records in one transaction, and that within the size of a log entry. */
  private List<List<String>> partitionNames() {
    List<List<String>> batches = new ArrayList<>();
    int recordCount = RECORDS_PER_TRANSACTION;
    for (String name : listNames()) {
      if (recordCount >= RECORDS_PER_TRANSACTION) {
        batches.add(new ArrayList<>());
        recordCount = 0;
      }
      batches.getLast().add(name);
      recordCount += index.listRecords(name).size();
    }
    return batches;
  }

  private List<String> listNames() {
    return index.listRecords().stream().map(record -> record.entry().name()).distinct().toList();
  }

  private List<TitleRecord> listMissingRecords(String name, CatalogueIndex target) {
    List<TitleRecord> records = index.listRecords(name);
    List<TitleRecord> targetRecords = target.listRecords(name);
    if (targetRecords.isEmpty()) {
      records.forEach(record ->
          checkCondition(
              target.findRecord(record.getId()) == null, "both use title id " + record.getId()));
      return records;
    }
    // Without a request for the name, servers have returned the records, which may be outdated.
    checkCondition(
        table.getEntry(TITLE_GUARD_PREFIX + name).value() == null
            ? Lists.transform(targetRecords, TitleRecord::entry)
                .containsAll(Lists.transform(records, TitleRecord::entry))
            : targetRecords.equals(records),
        "they disagree on title \"" + name + "\"");
    return List.of();
  }

  private static void checkCondition(boolean isMet, String cause) {
    if (!isMet) {
      throw new ReplicationException(REFUSAL_PREFIX + cause);
    }
  }
}
