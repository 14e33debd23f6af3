package com.sowatch.tracker.control;

import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.map.ControlMapCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The control table of another founding. Where both foundings wrote to a title name, a policy lever
 * or a map source, the later write by the trackers' wall clocks wins.
 */
final class SecondFounding {
  static final String REFUSAL_PREFIX =
      "the cluster was founded twice, and cannot merge the other founding: ";

  /** Bounds the refusal of map changes, since every copy of this founding's maps may be lost. */
  private static final int MAP_MERGE_TIMEOUT_MS = 120_000;

  private static final String STARTED_PREFIX = "control/merge-started/";
  private static final String MERGED_PREFIX = "control/merged/";
  private static final Set<String> MERGEABLE_CATEGORIES =
      Set.of("titles", "policy", "maps", "map-reverts");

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
    boolean isStarted = target.getValue(STARTED_PREFIX + getId()) != null;
    for (TitleRecord record : index.listRecords()) {
      checkId(record, target.getCatalogueIndex());
      if (!isStarted) {
        checkName(record, target.getCatalogueIndex());
      }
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

  /** Commits the titles and the policy once, or throws as {@link #checkMerge} does. */
  void mergeTable(ControlStore target, Layout targetLayout) throws InterruptedException {
    if (isMerged(target, getId())) {
      return;
    }
    startMerge(target, targetLayout);
    new ControlBackup(table).restoreTitles(target);
    new Catalogue(target)
        .runEdit(edit -> {
          if (edit.readValue(MERGED_PREFIX + getId()) == null) {
            edit.getPolicy().setPolicy(mergePolicy(edit.getPolicy().getPolicy(), target.getCopy()));
            // Clients ignore a lower routing version than the second founding gave them.
            RoutingVersion.writeRestoredVersion(
                edit.getDraft(), target.getCopy(), table, System.currentTimeMillis());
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

  private void checkId(TitleRecord record, CatalogueIndex target) {
    TitleRecord known = target.findRecord(record.getId());
    checkCondition(
        known == null || known.entry().equals(record.entry()),
        "both use title id " + record.getId());
  }

  private void checkName(TitleRecord record, CatalogueIndex target) {
    // Without a common title, nobody has asked for one content to replace, and so delete, another.
    List<TitleRecord> rivals = target.listRecords(record.entry().name());
    if (record.isCurrent() && rivals.stream().allMatch(r -> index.findRecord(r.getId()) == null)) {
      checkCondition(
          rivals.stream()
              .filter(TitleRecord::isCurrent)
              .allMatch(r -> r.entry().manifestDigest().equals(record.entry().manifestDigest())),
          "they disagree on title \"" + record.entry().name() + "\"");
    }
  }

  private static void checkCondition(boolean isMet, String cause) {
    if (!isMet) {
      throw new ReplicationException(REFUSAL_PREFIX + cause);
    }
  }
}
