package com.sowatch.tracker.control;

import com.google.common.collect.Sets;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The policy within one attempt at a transaction, shared with trackers of release 0.1. Those keep
 * withdrawals in the policy, and drop the fields that they do not know. So the policy lists the
 * withdrawn titles too, and a second key with its last known value reveals what they have changed.
 */
final class PolicyMirror {
  private static final String MIRROR_KEY = "policy-mirror";

  /** The revision at which an earlier release last wrote the policy. */
  private static final String EARLIER_WRITE_KEY = "policy-earlier-write";

  /** The limit of release 0.1. Further withdrawals are only in the catalogue. */
  private static final int MAX_WITHDRAWN_COUNT = 20_000;

  private final ControlStore.Draft draft;
  private final ShardPolicy stored;
  private final ShardPolicy mirrored;
  private final long unmirroredRevision;
  private ShardPolicy policy;

  PolicyMirror(ControlStore.Draft draft) {
    this.draft = draft;
    String text = draft.getValue(ControlPlane.POLICY_KEY);
    String mirrorText = draft.getValue(MIRROR_KEY);
    long revision = draft.getEntry(ControlPlane.POLICY_KEY).revision();
    unmirroredRevision = revision > draft.getEntry(MIRROR_KEY).revision() ? revision : 0;
    stored = parsePolicy(text);
    mirrored = mirrorText == null ? stored : parsePolicy(mirrorText);
    policy =
        text == null || Json.MAPPER.readTree(text).has("traversal")
            ? stored
            : stored
                .withTraversal(mirrored.traversal())
                .withCopyBudgetPercent(mirrored.copyBudgetPercent());
  }

  static ShardPolicy parsePolicy(@Nullable String text) {
    return text == null ? ShardPolicy.DEFAULT : Json.MAPPER.readValue(text, ShardPolicy.class);
  }

  /** Returns whether a tracker of an earlier release was the last to write the policy. */
  static boolean isOutdated(ControlTable table) {
    return table.getEntry(ControlPlane.POLICY_KEY).revision()
        > table.getEntry(MIRROR_KEY).revision();
  }

  ShardPolicy getPolicy() {
    return policy;
  }

  /** Ignores the withdrawals in {@code newPolicy}, which the catalogue decides. */
  void setPolicy(ShardPolicy newPolicy) {
    policy = newPolicy.withWithdrawnTitleIds(policy.withdrawnTitleIds());
  }

  /** Refuses the draft's writes if an earlier release has written the policy since the base. */
  void checkEarlierRelease(WriteGuard guard) {
    String text = draft.getValue(EARLIER_WRITE_KEY);
    guard.checkData(
        draft, "the policy", Math.max(unmirroredRevision, text == null ? 0 : Long.parseLong(text)));
  }

  /** Records in the catalogue what release 0.1 has withdrawn or made available again. */
  void adoptWithdrawals(CatalogueEdit edit) {
    Set<Integer> ids = stored.withdrawnTitleIds();
    for (int titleId : Sets.symmetricDifference(ids, mirrored.withdrawnTitleIds())) {
      edit.adoptState(
          titleId,
          ids.contains(titleId) ? TitleRecord.State.WITHDRAWN : TitleRecord.State.AVAILABLE);
    }
  }

  /** Writes the policy, with the withdrawals of {@code records}, if that changes anything. */
  void writePolicy(Collection<TitleRecord> records) {
    Set<Integer> ids = new HashSet<>(policy.withdrawnTitleIds());
    for (TitleRecord record : records) {
      if (record.state() != TitleRecord.State.WITHDRAWN) {
        ids.remove(record.getId());
      } else if (ids.size() < MAX_WITHDRAWN_COUNT) {
        ids.add(record.getId());
      }
    }
    policy = policy.withWithdrawnTitleIds(ids);
    if (unmirroredRevision != 0) {
      draft.putValue(EARLIER_WRITE_KEY, Long.toString(unmirroredRevision));
    }
    if (!policy.equals(stored) || unmirroredRevision != 0) {
      String text = Json.toText(policy);
      draft.putValue(ControlPlane.POLICY_KEY, text);
      draft.putValue(MIRROR_KEY, text);
    }
  }
}
