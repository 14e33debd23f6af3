package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.sowatch.replication.raft.RecoveryRule.Bounds;
import com.sowatch.replication.raft.RecoveryRule.Waiting;
import com.sowatch.replication.transport.FoundingGuard;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys the members after each start, and opens the {@link RecoveryGate} step by step. */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final Duration SURVEY_INTERVAL = Duration.ofMillis(100);

  private final int selfId;
  private final JraftNode node;
  private final RecoveryGate gate;
  private final MemberClient members;
  private final LostHistoryFilter lostHistories;
  private final WatermarkGuard watermark;
  private Set<Integer> knownMemberIds;
  private volatile String detail = "starting";

  /** Includes every node that has a replica; null until someone vouches for that. */
  private volatile @Nullable Set<Integer> confirmedHostIds;

  Recovery(
      int selfId,
      JraftNode node,
      RecoveryGate gate,
      MemberClient members,
      LostHistoryFilter lostHistories,
      WatermarkGuard watermark,
      Set<Integer> initialMemberIds) {
    this.selfId = selfId;
    this.node = node;
    this.gate = gate;
    this.members = members;
    this.lostHistories = lostHistories;
    this.watermark = watermark;
    this.knownMemberIds = initialMemberIds;
    // Such a group never changes its members.
    confirmedHostIds = initialMemberIds.size() == 1 ? initialMemberIds : null;
  }

  /** See {@link com.sowatch.replication.Replica#confirmHosts}. */
  void confirmHosts(Set<Integer> hostIds) {
    confirmedHostIds = Set.copyOf(hostIds);
  }

  /** Says what the replica is waiting for. */
  String getDetail() {
    return detail;
  }

  /** Returns when the replica is recovered or no longer running. */
  void runUntilRecovered(BooleanSupplier isRunning) throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      surveyMembers();
      Bounds bounds = gate.getBounds();
      if (bounds != null && node.getLastLogId().compareTo(bounds.logId()) >= 0) {
        watermark.markRecovered(node.getTerm(), node.getLastLogId());
        gate.markRecovered();
        LOGGER.info("Group {}: recovered", node.getNode().getGroupId());
        return;
      }
      Thread.sleep(SURVEY_INTERVAL);
    }
  }

  private void surveyMembers() {
    Set<Integer> hostIds = confirmedHostIds;
    Set<Integer> nodeIds = new HashSet<>(Set.of(selfId));
    if (members.ownsNodeId()) {
      nodeIds.addAll(gate.drainContacts());
      nodeIds.addAll(hostIds == null ? Set.of() : hostIds);
      nodeIds.addAll(knownMemberIds);
    }
    MemberClient.Survey survey = members.surveyNodes(nodeIds);
    if (!survey.states().containsKey(selfId)) {
      return;
    }
    lostHistories.clearLostLogs(survey.states());
    Set<Integer> otherVoterIds =
        RecoveryRule.findBestState(selfId, survey.states()).memberIds().stream()
            .filter(nodeId -> nodeId != selfId && survey.states().containsKey(nodeId))
            .collect(Collectors.toSet());
    // A member of another founding has lost this one's data, like one with an empty disk.
    survey
        .failures()
        .forEach((nodeId, failure) -> {
          if (failure.endsWith(FoundingGuard.REFUSAL_REASON)) {
            survey.states().put(nodeId, new MemberState(0, new LogId(0, 0), false, Set.of()));
          }
        });
    switch (RecoveryRule.evaluateStates(
        selfId, survey.states(), hostIds, watermark.isDiskCurrent())) {
      case Bounds bounds -> {
        knownMemberIds = survey.states().keySet();
        if (gate.getBounds() == null
            && members.getIncarnations().hasSupersededEntry(selfId)
            && !members.persistIncarnations(otherVoterIds)) {
          detail = "waiting for members " + otherVoterIds + " to store its restart";
        } else {
          adoptBounds(bounds);
        }
      }
      case Waiting waiting -> {
        if (!waiting.memberIds().isEmpty()) {
          knownMemberIds = waiting.memberIds();
        }
        detail =
            waiting.reason()
                + (survey.failures().isEmpty() ? "" : " " + survey.failures().values());
      }
    }
  }

  private void adoptBounds(Bounds bounds) {
    Bounds previous = gate.getBounds();
    if (previous == null) {
      if (node.getTerm() < bounds.term()) {
        node.stepDown(bounds.term(), "a member has a higher term");
      }
      if (node.getTerm() < bounds.term()) {
        return; // The term could not be saved.
      }
      gate.setBounds(bounds);
    } else if (bounds.logId().compareTo(previous.logId()) < 0) {
      // Each complete survey is valid by itself. The best log can shrink, when its holder crashes
      // before syncing it, and then nobody would ever reach the earlier bound.
      gate.setBounds(new Bounds(previous.term(), bounds.logId()));
    }
    detail = "catching up";
  }
}
