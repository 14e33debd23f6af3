package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a restarted replica may have forgotten, from states that the other replicas reported
 * after the restart. Its own disk may be empty or an old copy, and nothing on it can tell.
 *
 * <p>A term in which it voted or acknowledged an entry is also on the disk of the candidate or
 * leader, and an entry that it helped to commit is in another member's log. So once all members
 * have answered, their highest term and their best log bound all that it ever promised. See
 * journal/replication-recovery.md.
 */
final class RecoveryRule {
  /** The outcome of one survey. */
  sealed interface Verdict {}

  /** The replica may have voted in any term up to {@code term}, and held any entry up to here. */
  record Bounds(long term, LogId logId) implements Verdict {}

  /** The survey was not enough. The next one should include {@code memberIds}. */
  record Waiting(String reason, Set<Integer> memberIds) implements Verdict {}

  /** A larger set is the union of both halves of a change, whose quorums it does not show. */
  private static final int MAX_CONFIRMED_MEMBER_COUNT = 3;

  private RecoveryRule() {}

  /**
   * Evaluates {@code states}, which must include that of {@code selfId}.
   *
   * @param hostIds includes every node that has a replica; null if that is unknown
   * @param isDiskCurrent see {@link WatermarkGuard}
   */
  static Verdict evaluateStates(
      int selfId,
      Map<Integer, MemberState> states,
      @Nullable Set<Integer> hostIds,
      boolean isDiskCurrent) {
    MemberState best = findBestState(selfId, states);
    Set<Integer> memberIds = best.memberIds();
    if (memberIds.isEmpty()) {
      return new Waiting("has no data, and no node with data has made contact", memberIds);
    }
    // An only member has nobody to survey, and its disk may predate members that it cannot reach.
    Set<Integer> requiredIds = memberIds.equals(Set.of(selfId)) ? hostIds : memberIds;
    if (requiredIds == null) {
      return new Waiting(
          "is the only member, and its disk may be an old copy; unless other trackers now hold the"
              + " group, run `sowatch node recover --accept-data-loss`",
          memberIds);
    }
    List<Integer> missingIds =
        requiredIds.stream().filter(id -> !states.containsKey(id)).sorted().toList();
    // A node that is being added needs only a majority, or a dead member could not be replaced.
    // Any majority shares a node with the quorum that would have made it a member earlier.
    // A current disk has forgotten nothing; the majority would know of a replacement process.
    int maxMissingCount =
        memberIds.contains(selfId) && !isDiskCurrent ? 0 : (memberIds.size() - 1) / 2;
    if (missingIds.size() > maxMissingCount) {
      return new Waiting("waiting for members " + missingIds, memberIds);
    }
    List<MemberState> members =
        memberIds.stream().filter(states::containsKey).map(states::get).toList();
    if (best.lastLogId().getIndex() == 0
        && !members.stream().allMatch(member -> member.memberIds().equals(memberIds))) {
      return new Waiting("no member has data, and not all would create the group", memberIds);
    }
    return new Bounds(
        states.values().stream().mapToLong(MemberState::term).max().orElseThrow(),
        members.stream().map(MemberState::lastLogId).max(Comparator.naturalOrder()).orElseThrow());
  }

  /**
   * Returns members that include {@code selfId} and that no committed change has replaced, or an
   * empty set if {@code states} prove that of none. Such a change would be in a log of each quorum,
   * and at most one disk that has not recovered is old. So no other node has committed entries that
   * these members lack.
   */
  static Set<Integer> findConfirmedMemberIds(int selfId, Map<Integer, MemberState> states) {
    return states.values().stream()
        .map(MemberState::memberIds)
        .filter(ids ->
            ids.contains(selfId) && ids.size() > 1 && ids.size() <= MAX_CONFIRMED_MEMBER_COUNT)
        .filter(ids -> {
          List<MemberState> agreeingStates =
              ids.stream()
                  .filter(states::containsKey)
                  .map(states::get)
                  .filter(
                      state -> state.memberIds().equals(ids) && state.lastLogId().getIndex() > 0)
                  .toList();
          return agreeingStates.size() == ids.size()
              || agreeingStates.stream().filter(MemberState::isRecovered).count()
                  > (ids.size() - 1) / 2;
        })
        .findFirst()
        .orElse(Set.of());
  }

  /** Only the best log is sure to name the current members. Ties go to the replica's own. */
  static MemberState findBestState(int selfId, Map<Integer, MemberState> states) {
    return states.entrySet().stream()
        .max(
            Comparator.comparing(
                    (Map.Entry<Integer, MemberState> entry) -> entry.getValue().lastLogId())
                .thenComparing(entry -> entry.getKey() == selfId))
        .orElseThrow()
        .getValue();
  }
}
