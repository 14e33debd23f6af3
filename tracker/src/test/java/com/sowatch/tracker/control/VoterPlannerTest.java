package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.assignment.LeaseLedger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class VoterPlannerTest extends ModelCluster {
  private static final long TIMEOUT_MS = VoterPlanner.FENCING_TIMEOUT.toMillis();

  private final VoterPlanner planner = new VoterPlanner(Duration.ofMinutes(2));

  @Test
  void deadReplicaIsFencedAfterTheTimeoutAndAddedWhenItRuns() {
    foundCluster(3, 1);
    deadIds.add(2);

    assertThat(runPlanner(0)).isEmpty();
    assertThat(runPlanner(TIMEOUT_MS - 1)).isEmpty();
    assertThat(runPlanner(TIMEOUT_MS).values()).containsExactly(List.of(0, 1), List.of(0, 1));
    assertThat(runPlanner(TIMEOUT_MS + 1)).isEmpty();

    deadIds.clear();
    assertThat(createView().isReady()).isFalse();
    assertThat(runPlanner(TIMEOUT_MS + 2).values()).containsOnly(List.of(0, 1, 2));
    assertThat(createView().isReady()).isTrue();
  }

  @Test
  void timeoutRestartsWhenReplicaAnswers() {
    foundCluster(3, 1);
    deadIds.add(2);
    runPlanner(0);
    deadIds.clear();
    runPlanner(1);
    deadIds.add(2);

    assertThat(runPlanner(TIMEOUT_MS)).isEmpty();
  }

  @Test
  void twoVotersRemain() {
    foundCluster(3, 1);
    deadIds.add(2);
    runPlanner(0);
    runPlanner(TIMEOUT_MS);
    deadIds.add(1);
    runPlanner(TIMEOUT_MS);

    assertThat(runPlanner(2 * TIMEOUT_MS)).isEmpty();
  }

  @Test
  void newControlLeaderDoesNotAddReplicaThatIsStillDead() {
    foundCluster(3, 1);
    deadIds.add(2);
    layout.groups().forEach(group -> voterIds.put(group.groupId(), List.of(0, 1)));

    assertThat(runPlanner(0)).isEmpty();
  }

  @Test
  void replicaOnFailedDiskIsFenced() {
    foundCluster(3, 1);
    failedDiskIds.add(2);
    runPlanner(0);

    assertThat(runPlanner(TIMEOUT_MS).values()).containsExactly(List.of(0, 1), List.of(0, 1));
  }

  @Test
  void addedShardStartsWithoutDeadFounderOnlyBeforeItsAnnouncement() {
    foundCluster(3, 1);
    layout = Operations.addShards(layout, 2, layout.getMemberIds());
    leaderIds.put(layout.getShards().getLast().groupId(), 2);
    SortedMap<Integer, NodeReport> reports = new TreeMap<>(createView().reports());
    reports.remove(2);
    var view = new ClusterView(layout, reports);
    planner.planVoters(view, 0);

    assertThat(planner.planForcedStarts(view, TIMEOUT_MS - 1)).isEmpty();
    assertThat(planner.planForcedStarts(view, TIMEOUT_MS))
        .isEqualTo(Map.of(layout.getShards().getLast(), List.of(0, 1)));
    Layout announced = layout.withAddition(layout.addition().advanceStep(false));
    assertThat(planner.planForcedStarts(new ClusterView(announced, reports), TIMEOUT_MS)).isEmpty();
  }

  @Test
  void shardIsStartedAgainOnlyIfNoMemberCanHaveItsData() {
    foundCluster(4, 1);
    Placement shard = layout.getShards().getFirst();
    shard.getHostIds().forEach(nodeId -> recoveringGroupIds.put(nodeId, shard.groupId()));
    assertThat(planner.planEmptyStarts(createView(), 0)).isEmpty();
    assertThat(planner.planEmptyStarts(createView(), LeaseLedger.CHARGED_MS - 1)).isEmpty();
    assertThat(planner.planEmptyStarts(createView(), LeaseLedger.CHARGED_MS))
        .isEqualTo(Map.of(shard, shard.getHostIds()));

    for (int nodeId : layout.getMemberIds()) {
      SortedMap<Integer, NodeReport> reports = new TreeMap<>(createView().reports());
      reports.remove(nodeId);
      assertNoEmptyStart(new ClusterView(layout, reports));
    }
    lastLogIndexes.put(shard.getHostIds().getLast(), 1L);
    assertNoEmptyStart(createView());
  }

  private void assertNoEmptyStart(ClusterView view) {
    assertThat(planner.planEmptyStarts(view, 2 * LeaseLedger.CHARGED_MS)).isEmpty();
    assertThat(planner.planEmptyStarts(view, 4 * LeaseLedger.CHARGED_MS)).isEmpty();
  }

  private Map<Placement, List<Integer>> runPlanner(long nowMs) {
    Map<Placement, List<Integer>> changes = planner.planVoters(createView(), nowMs);
    changes.forEach((group, ids) -> voterIds.put(group.groupId(), ids));
    return changes;
  }
}
