package com.sowatch.tracker.control;

import com.google.common.collect.Iterables;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the catalogue's history, in a new table or one of releases 33d20ae, ec8b68cd and dc6fd203.
 * No record changes, and any step may be repeated.
 */
final class CatalogueMigration {
  private static final int KEYS_PER_TRANSACTION = 1_000;

  /** Release dc6fd203 merged histories by these. */
  private static final List<String> OBSOLETE_PREFIXES =
      List.of(
          "policy-earlier-write",
          "policy-mirror",
          "titles/backup-",
          "titles/deletion/",
          "titles/displaced/",
          "titles/former-id/",
          "titles/lost-periods",
          "titles/publication/",
          "titles/recovery-epoch",
          "titles/renumbering/",
          "titles/returned",
          "titles/unverified-deletion/",
          "titles/withdrawal/",
          "titles/yielded/");

  private CatalogueMigration() {}

  static boolean isComplete(ControlStore store) {
    return store.getValue(CatalogueIndex.HEAD_KEY) != null;
  }

  /** Call once no tracker of an earlier release can write. */
  static void migrateTable(ControlStore store) throws InterruptedException {
    store.confirmCopy();
    Map<String, @Nullable String> writes = new HashMap<>();
    OBSOLETE_PREFIXES.stream()
        .flatMap(prefix -> store.getValues(prefix).keySet().stream())
        .forEach(key -> writes.put(key, null));
    streamPolicyWithdrawals(store)
        .forEach(
            each -> writes.put(CatalogueIndex.RECORD_PREFIX + each.getId(), Json.toText(each)));
    for (List<String> keys : Iterables.partition(writes.keySet(), KEYS_PER_TRANSACTION)) {
      store.runTransaction(draft -> {
        if (draft.getValue(CatalogueIndex.HEAD_KEY) == null) {
          keys.forEach(key -> draft.putValue(key, writes.get(key)));
        }
        return true;
      });
    }
    new Catalogue(store)
        .runUncheckedEdit(edit -> {
          if (edit.readValue(CatalogueIndex.HEAD_KEY) == null) {
            String text = edit.readValue(ControlPlane.POLICY_KEY);
            if (text != null) {
              ShardPolicy policy = Json.MAPPER.readValue(text, ShardPolicy.class);
              edit.writeValue(
                  ControlPlane.POLICY_KEY, Json.toText(policy.withWithdrawnTitleIds(Set.of())));
            }
            edit.moveHead();
          }
          return true;
        });
  }

  /**
   * Appends to the history the records that a control leader of dc6fd203 has committed since the
   * migration, as after a downgrade or a rollback of its machine. Followers get no others.
   */
  static void appendUnsequencedRecords(ControlStore store) throws InterruptedException {
    CatalogueIndex index = store.getCatalogueIndex();
    if (!index.listUnsequencedIds().isEmpty()) {
      new Catalogue(store)
          .runEdit(edit -> {
            index.listUnsequencedIds().stream()
                .limit(SignedTitleRecord.MAX_BATCH_SIZE)
                .forEach(titleId -> {
                  // The commit fails if that leader changes the record again.
                  var _ = edit.readValue(CatalogueIndex.RECORD_PREFIX + titleId);
                  edit.writeRecord(Objects.requireNonNull(index.findRecord(titleId)));
                });
            return true;
          });
    }
  }

  /** The index derives these records from the policy. */
  private static Stream<TitleRecord> streamPolicyWithdrawals(ControlStore store) {
    return store.getCatalogueIndex().listRecords().stream()
        .filter(record -> !record.isAvailable())
        .filter(record -> store.getValue(CatalogueIndex.RECORD_PREFIX + record.getId()) == null);
  }
}
