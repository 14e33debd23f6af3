package com.sowatch.replication.raft;

import static com.sowatch.replication.raft.RecoveryRule.evaluateStates;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.raft.RecoveryRule.Bounds;
import com.sowatch.replication.raft.RecoveryRule.Waiting;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryRuleTest {
  private static final Set<Integer> MEMBERS = Set.of(1, 2, 3);
  private static final MemberState FOUNDER = createState(0, 0, 0, MEMBERS);
  private static final MemberState JOINER = createState(0, 0, 0, Set.of());

  @Test
  void pausedOldLeaderIsNotEnough() {
    MemberState oldLeader = createState(4, 900, 4, MEMBERS);
    MemberState newLeader = createState(6, 120, 5, MEMBERS);

    assertThat(evaluateStates(2, Map.of(1, oldLeader, 2, FOUNDER), null, false))
        .isInstanceOf(Waiting.class);
    assertThat(evaluateStates(2, Map.of(1, oldLeader, 2, FOUNDER, 3, newLeader), null, false))
        .isEqualTo(new Bounds(6, new LogId(120, 5)));
  }

  @Test
  void currentDiskNeedsMajorityOfMembers() {
    MemberState member = createState(4, 10, 4, MEMBERS);

    assertThat(evaluateStates(2, Map.of(2, member), null, true)).isInstanceOf(Waiting.class);
    assertThat(evaluateStates(2, Map.of(1, member, 2, member), null, true))
        .isEqualTo(new Bounds(4, new LogId(10, 4)));
  }

  @Test
  void addedNodeNeedsMajorityOfMembers() {
    MemberState member = createState(4, 10, 4, MEMBERS);

    assertThat(evaluateStates(4, Map.of(1, member, 4, JOINER), null, false))
        .isInstanceOf(Waiting.class);
    assertThat(evaluateStates(4, Map.of(1, member, 2, member, 4, JOINER), null, false))
        .isEqualTo(new Bounds(4, new LogId(10, 4)));
  }

  @Test
  void membersComeFromBestLog() {
    MemberState stale = createState(4, 10, 4, MEMBERS);
    MemberState current = createState(4, 20, 4, Set.of(1, 2, 5));

    assertThat(evaluateStates(2, Map.of(1, current, 2, stale, 3, stale), null, false))
        .isEqualTo(new Waiting("waiting for members [5]", Set.of(1, 2, 5)));
  }

  @Test
  void logOfRemovedLeaderIsNotAwaited() {
    MemberState removed = createState(4, 21, 4, Set.of(2, 3));
    MemberState joint = createState(4, 20, 4, MEMBERS);

    assertThat(evaluateStates(2, Map.of(1, removed, 2, joint, 3, joint), null, false))
        .isEqualTo(new Bounds(4, new LogId(20, 4)));
  }

  @Test
  void creationNeedsEveryFounderToAgree() {
    assertThat(evaluateStates(1, Map.of(1, FOUNDER, 2, FOUNDER, 3, JOINER), null, false))
        .isInstanceOf(Waiting.class);
    assertThat(evaluateStates(1, Map.of(1, FOUNDER, 2, FOUNDER, 3, FOUNDER), null, false))
        .isEqualTo(new Bounds(0, new LogId(0, 0)));
  }

  @Test
  void gateRefusesVoteThatMayRepeatOrLoseEntry() {
    var gate = new RecoveryGate();
    assertThat(gate.isVoteAllowed(createVoteRequest(7, 120, 5))).isFalse();

    gate.setBounds(new Bounds(6, new LogId(120, 5)));

    assertThat(gate.isVoteAllowed(createVoteRequest(6, 120, 5))).isFalse();
    assertThat(gate.isVoteAllowed(createVoteRequest(7, 119, 5))).isFalse();
    assertThat(gate.isVoteAllowed(createVoteRequest(7, 900, 4))).isFalse();
    assertThat(gate.isVoteAllowed(createVoteRequest(7, 120, 5))).isTrue();
    gate.markRecovered();
    assertThat(gate.isVoteAllowed(createVoteRequest(6, 120, 5))).isFalse();
  }

  private static MemberState createState(
      long term, long lastIndex, long lastTerm, Set<Integer> memberIds) {
    return new MemberState(term, new LogId(lastIndex, lastTerm), false, memberIds);
  }

  private static RequestVoteRequest createVoteRequest(long term, long lastIndex, long lastTerm) {
    return RequestVoteRequest.newBuilder()
        .setTerm(term)
        .setLastLogIndex(lastIndex)
        .setLastLogTerm(lastTerm)
        .buildPartial();
  }
}
