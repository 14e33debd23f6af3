package com.sowatch.tracker.control;

import com.google.common.collect.Lists;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.map.ControlMapCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The control table of another founding. Where both foundings wrote to a title name, a policy
 * lever, a node, a split or a map source, the later write by the trackers' wall clocks wins.
 */
final class SecondFounding {
  static final String REFUSAL_PREFIX =
      "the cluster was founded twice, and cannot merge the other founding: ";

  /** Bounds the refusal of map changes, since every copy of this founding's maps may be lost. */
  private static final int MAP_MERGE_TIMEOUT_MS = 120_000;

  private static final String STARTED_PREFIX = "control/merge-started/";
  private static final String MERGED_PREFIX = "control/merged/";
  private static final Set<String> MERGEABLE_CATEGORIES =
      Set.of("titles", "policy", "maps", "map-reverts", "nodes", "shard-count", "splits");

  private final ControlTable table;
  private final CatalogueIndex index;
  private final Set<Integer> downIds;

  record Summary(List<Integer> memberIds, List<Integer> controlIds, long epoch) {
    static Summary fromTable(ControlTable table) {
      Layout layout = ControlBackup.parseLayout(table);
      return new Summary(
          layout == null ? List.of() : layout.getMemberIds(),
          layout == null ? List.of() : layout.getGroup(Layout.CONTROL_GROUP_ID).replicaIds(),
          ControlTable.getEpoch(table.getRevision()));
    }

    /** Returns why this founding may be the one that the operator keeps, or an empty string. */
    String findAmbiguity(Layout targetLayout) {
      if (epoch > 0) {
        return "it was restored or recovered";
      }
      // Neither condition can hold in both directions, so two foundings cannot each end the other.
      List<Integer> targetIds = targetLayout.getMemberIds();
      List<Integer> targetControlIds = targetLayout.getGroup(Layout.CONTROL_GROUP_ID).replicaIds();
      boolean isProperSubset =
          targetIds.containsAll(memberIds) && targetIds.size() > memberIds.size();
      boolean dependsOnTarget =
          containsMajority(targetIds, controlIds) && !containsMajority(memberIds, targetControlIds);
      return isProperSubset || dependsOnTarget ? "" : "its members are " + memberIds;
    }

    private static boolean containsMajority(List<Integer> nodeIds, List<Integer> groupIds) {
      return 2 * groupIds.stream().filter(nodeIds::contains).count() > groupIds.size();
    }
  }

  SecondFounding(ControlTable table) {
    this(table, Set.of());
  }

  /** {@code downIds} are the first cluster's members that answer for neither founding. */
  SecondFounding(ControlTable table, Set<Integer> downIds) {
    this.table = table;
    this.downIds = downIds;
    index = new CatalogueIndex(table);
  }

  static boolean isMerged(ControlStore target, String foundingId) {
    return target.getValue(MERGED_PREFIX + foundingId) != null;
  }

  String getId() {
    return Objects.requireNonNullElse(table.getEntry(TermOpening.FOUNDING_ID_KEY).value(), "");
  }

  boolean isSealedFor(ControlStore target) {
    String targetId = table.getEntry(ControlServer.SEAL_KEY).value();
    return targetId != null && targetId.equals(target.getServer().findFoundingId());
  }

  /** Throws {@link ReplicationException} if a merge would lose a write of either cluster. */
  void checkMerge(ControlStore target, Layout targetLayout) {
    String cause = Summary.fromTable(table).findAmbiguity(targetLayout);
    checkCondition(cause.isEmpty(), cause);
    for (String subject : listSubjects("")) {
      checkCondition(
          MERGEABLE_CATEGORIES.contains(subject.split("/", 2)[0]), "it has a write to " + subject);
    }
    // Once titles are being copied, a refusal would lose the rest, so the later publication wins.
    if (target.getValue(STARTED_PREFIX + getId()) == null) {
      index.listRecords().forEach(record -> checkName(record, target));
    }
  }

  /** Keeps later registrations from making {@link #checkMerge} fail. */
  void startMerge(ControlStore target, Layout targetLayout) throws InterruptedException {
    new Catalogue(target)
        .runEdit(edit -> {
          edit.reserveLostIds(
              index.listRecords().stream().mapToInt(TitleRecord::getId).max().orElse(-1));
          checkMerge(target, targetLayout);
          edit.writeValue(STARTED_PREFIX + getId(), "");
          return true;
        });
  }

  /** Commits the titles, the policy and the layout once, or throws as {@link #checkMerge} does. */
  void mergeTable(ControlStore target, Layout targetLayout) throws InterruptedException {
    if (isMerged(target, getId())) {
      return;
    }
    startMerge(target, targetLayout);
    Map<Integer, Integer> mergedIds = mergeTitles(target);
    new Catalogue(target)
        .runEdit(edit -> {
          if (edit.readValue(MERGED_PREFIX + getId()) == null) {
            edit.getPolicy().setPolicy(mergePolicy(edit.getPolicy().getPolicy(), target.getCopy()));
            // Clients ignore a lower routing version than the second founding gave them.
            RoutingVersion.writeRestoredVersion(
                edit.getDraft(), target.getCopy(), table, System.currentTimeMillis());
            writeLayout(edit, target, titleId -> mergedIds.getOrDefault(titleId, titleId));
            edit.writeValue(MERGED_PREFIX + getId(), "");
            if (!listSubjects("maps/").isEmpty()) {
              long expiryMs = System.currentTimeMillis() + MAP_MERGE_TIMEOUT_MS;
              edit.writeValue(ControlMapCluster.PENDING_MERGE_KEY, Long.toString(expiryMs));
              writeMinMapVersion(edit);
            }
          }
          return true;
        });
  }

  /**
   * A title whose id the first cluster has given to another gets a new one, as if a follower had
   * returned it. Returns the merged ids of the titles under such names, by their ids here.
   */
  private Map<Integer, Integer> mergeTitles(ControlStore target) throws InterruptedException {
    Set<String> collidingNames =
        index.listRecords().stream()
            .filter(record -> hasCollision(record, target))
            .map(record -> record.entry().name())
            .collect(Collectors.toSet());
    Map<Boolean, List<TitleRecord>> recordsByCollision =
        index.listRecords().stream()
            .collect(
                Collectors.partitioningBy(
                    record -> collidingNames.contains(record.entry().name())));
    new ControlBackup(table, Objects.requireNonNull(recordsByCollision.get(false)))
        .restoreTitles(target);
    Map<Integer, Integer> mergedIds = new HashMap<>();
    for (List<TitleRecord> batch :
        Lists.partition(
            Objects.requireNonNull(recordsByCollision.get(true)),
            SignedTitleRecord.MAX_BATCH_SIZE)) {
      new Catalogue(target)
          .runEdit(edit -> {
            for (TitleRecord record : batch) {
              mergedIds.put(record.getId(), RecordHistories.importRecord(edit, record, table));
            }
            return true;
          });
    }
    return mergedIds;
  }

  /** Includes an earlier collision, after which servers may have renamed the title's file. */
  private boolean hasCollision(TitleRecord record, ControlStore target) {
    TitleRecord known = target.getCatalogueIndex().findRecord(record.getId());
    return (known != null && !known.entry().equals(record.entry()))
        || table.getEntry(ReusedIds.ORIGINAL_ID_PREFIX + record.getId()).value() != null;
  }

  private void writeLayout(CatalogueEdit edit, ControlStore target, IntUnaryOperator mergedIds) {
    Layout own = ControlBackup.parseLayout(table);
    if (own == null) {
      return;
    }
    Layout layout = Json.MAPPER.readValue(edit.readValue(ControlPlane.LAYOUT_KEY), Layout.class);
    var merger = new LayoutMerger(table, own, target.getCopy());
    Layout merged =
        merger.mergeSplits(
            merger.mergeNodes(merger.mergeShardCount(edit.getDraft(), layout, downIds)), mergedIds);
    merged = SplitInheritor.copySplits(merged, findUnpinnedSuccessors(edit, merged));
    edit.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(merged));
    if (!merged.splits().equals(layout.splits())) {
      SplitRealigner.requestRealignment(edit.getDraft());
    }
  }

  /** One founding may have replaced or renumbered a title that the other has split. */
  private static Map<Integer, Integer> findUnpinnedSuccessors(CatalogueEdit edit, Layout layout) {
    Map<Integer, Integer> successorIds = new HashMap<>();
    for (int titleId : layout.splitPinsMs().keySet()) {
      TitleRecord record = edit.findRecord(titleId);
      TitleRecord current =
          record == null || record.state() == TitleRecord.State.DELETED
              ? null
              : edit.findCurrentRecord(record.entry().name());
      if (current != null && !layout.splitPinsMs().containsKey(current.getId())) {
        successorIds.put(titleId, current.getId());
      }
    }
    return successorIds;
  }

  private void writeMinMapVersion(CatalogueEdit edit) {
    String head = table.getEntry(ControlMapCluster.HEAD_KEY).value();
    if (head != null) {
      long maxVersion =
          Math.max(
              ControlMapCluster.parseHeadVersion(head),
              ControlMapCluster.parseHeadVersion(edit.readValue(ControlMapCluster.HEAD_KEY)));
      edit.writeValue(ControlMapCluster.MIN_VERSION_KEY, Long.toString(maxVersion + 1));
    }
  }

  /** Returns the map sources that this founding wrote last. */
  List<String> listLaterMapSources(ControlTable target) {
    return listSubjects("maps/").stream()
        .filter(name -> findMapTimeMs(table, name) >= findMapTimeMs(target, name))
        .toList();
  }

  private static long findMapTimeMs(ControlTable table, String sourceName) {
    return Math.max(
        WriteGuard.findWriteTimeMs(table, "maps/" + sourceName),
        WriteGuard.findWriteTimeMs(table, "map-reverts/all"));
  }

  /** A lever's subject is a field of the policy's JSON form, or {@code field/element} in a set. */
  private ShardPolicy mergePolicy(ShardPolicy targetPolicy, ControlTable target) {
    ObjectNode result = Json.MAPPER.valueToTree(targetPolicy);
    JsonNode source =
        Json.MAPPER.valueToTree(
            PolicyMirror.parsePolicy(table.getEntry(ControlPlane.POLICY_KEY).value()));
    for (String lever : listSubjects("policy/")) {
      if (WriteGuard.findWriteTimeMs(table, "policy/" + lever)
          < WriteGuard.findWriteTimeMs(target, "policy/" + lever)) {
        continue;
      }
      String[] path = lever.split("/", 2);
      JsonNode value = source.required(path[0]);
      if (path.length > 1) {
        JsonNode element = result.stringNode(path[1]);
        Set<JsonNode> elements = new HashSet<>(result.required(path[0]).values());
        elements.remove(element);
        value.valueStream().filter(element::equals).forEach(elements::add);
        value = result.arrayNode().addAll(elements);
      }
      result.set(path[0], value);
    }
    return Json.MAPPER.treeToValue(result, ShardPolicy.class);
  }

  /** Returns the written subjects that start with {@code prefix}, without it. */
  private List<String> listSubjects(String prefix) {
    String keyPrefix = WriteGuard.KEY_PREFIX + prefix;
    return table.getValues(keyPrefix).keySet().stream()
        .map(key -> key.substring(keyPrefix.length()))
        .filter(subject -> !subject.isEmpty())
        .toList();
  }

  private void checkName(TitleRecord record, ControlStore target) {
    // Without a common title, nobody has asked for one content to replace, and so delete, another.
    List<TitleRecord> rivals = target.getCatalogueIndex().listRecords(record.entry().name());
    if (record.isCurrent() && rivals.stream().noneMatch(rival -> containsTitle(rival, target))) {
      checkCondition(
          rivals.stream()
              .filter(TitleRecord::isCurrent)
              .allMatch(r -> r.entry().manifestDigest().equals(record.entry().manifestDigest())),
          "they disagree on title \"" + record.entry().name() + "\"");
    }
  }

  /** Either founding may have renumbered a title that a follower brought from the other. */
  private boolean containsTitle(TitleRecord other, ControlStore target) {
    int originalId = ReusedIds.findOriginalId(other, target::getValue);
    var registration = TitleRegistration.fromEntry(other.entry());
    return index.listRecords(registration.name()).stream()
        .filter(record -> TitleRegistration.fromEntry(record.entry()).equals(registration))
        .anyMatch(record ->
            record.getId() == other.getId()
                || ReusedIds.findOriginalId(record, key -> table.getEntry(key).value())
                    == originalId);
  }

  private static void checkCondition(boolean isMet, String cause) {
    if (!isMet) {
      throw new ReplicationException(REFUSAL_PREFIX + cause);
    }
  }
}
