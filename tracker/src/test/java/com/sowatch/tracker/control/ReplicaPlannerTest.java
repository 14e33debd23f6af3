package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaPlannerTest extends ModelCluster {

  @Test
  void removalWaitsUntilMajorityOfRemainingMembersHasMap() {
    foundCluster(3, 1);
    layout = layout.withNode(createNode(3).withState(TrackerNode.State.REMOVING));
    mapVersions.put(3, 2L);
    mapVersions.put(0, 2L);
    assertThat(new ReplicaPlanner(createView(), Set.of()).planLayout(2).getMemberIds()).contains(3);

    mapVersions.put(1, 2L);
    assertThat(new ReplicaPlanner(createView(), Set.of()).planLayout(2).getMemberIds())
        .doesNotContain(3);
  }

  @Test
  void leaderRemovesItselfOnlyIfNoMemberCanTakeOver() {
    foundCluster(4, 1);
    createView();
    Placement group = layout.groups().getFirst().startChange(List.of(1, 2));
    layout = layout.withGroup(group);
    ClusterView view = createViewLedByNode0(group);
    assertThat(ReplicaPlanner.isChangeDue(view, group)).isFalse();

    for (int nodeId : List.of(1, 2)) {
      layout = layout.withNode(createNode(nodeId).withState(TrackerNode.State.REMOVING));
    }
    assertThat(ReplicaPlanner.isChangeDue(createViewLedByNode0(group), group)).isTrue();
  }

  @Test
  void changesWithoutALeaderDoNotStopOtherRepairs() {
    foundCluster(5, 4);
    List<String> stalledIds = layout.getShards().stream().limit(2).map(Placement::groupId).toList();
    stalledIds.forEach(id -> layout = layout.withGroup(Placement.foundGroup(id, List.of(2))));
    deadIds.add(1);
    ClusterView view = createView();
    view.reports().remove(2);
    for (String id : stalledIds) {
      layout =
          layout.withGroup(
              Placement.foundGroup(id, List.of(0, 1, 2)).startChange(List.of(0, 2, 3)));
    }

    Layout next =
        new ReplicaPlanner(new ClusterView(layout, view.reports()), Set.of(1, 2)).planLayout();

    assertThat(next.groups())
        .filteredOn(group -> group.isChanging() && !stalledIds.contains(group.groupId()))
        .isNotEmpty()
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void changeDoesNotWaitForAVoterWhoseReplicaCannotStart() {
    foundCluster(4, 1);
    String groupId = layout.getShards().getFirst().groupId();
    layout = layout.withGroup(Placement.foundGroup(groupId, List.of(0, 2, 3)));
    leaderIds.put(groupId, 0);
    voterIds.put(groupId, List.of(0, 1, 2));
    Placement group = Placement.foundGroup(groupId, List.of(0, 1, 2)).startChange(List.of(0, 1, 3));

    var view = new ClusterView(layout.withGroup(group), createView().reports());

    assertThat(view.findReplica(1, group)).isNull();
    assertThat(ReplicaPlanner.isChangeDue(view, group)).isTrue();
  }

  @Test
  void rebuildLeavesTargetWhoseDiskFails() {
    foundCluster(5, 1);
    deadIds.add(2);
    layout = new ReplicaPlanner(createView(), Set.of(2)).planLayout();
    assertThat(layout.groups().getFirst().replicaIds()).contains(3);

    failedDiskIds.add(3);
    runUntilBalanced(Set.of(2));

    assertThat(layout.groups()).allMatch(group -> group.replicaIds().equals(List.of(0, 1, 4)));
  }

  @Test
  void trackerThatCannotStoreNextMapLeadsNothing() {
    foundCluster(3, 6);
    runUntilBalanced(Set.of());
    int nodeId = leaderIds.get(Layout.CONTROL_GROUP_ID);

    staleMapIds.add(nodeId);
    runUntilBalanced(Set.of());

    assertThat(leaderIds).doesNotContainValue(nodeId);
  }

  @Test
  void stalledRebuildMovesToAnotherTarget() {
    foundCluster(5, 1);
    deadIds.add(2);
    var detector = new UnusableReplicaDetector(Duration.ofSeconds(20));
    for (int nowMs = 0; nowMs <= UnusableReplicaDetector.MOVE_TIMEOUT_MS; nowMs += 500) {
      runPlanner(detector, nowMs);
      assertThat(layout.groups().getFirst().replicaIds()).contains(3);
    }
    Placement group = layout.groups().getFirst();

    runPlanner(detector, UnusableReplicaDetector.MOVE_TIMEOUT_MS + 500);
    layout = layout.withGroup(layout.groups().getFirst().finishChange());
    runPlanner(detector, UnusableReplicaDetector.MOVE_TIMEOUT_MS + 1_000);

    assertThat(layout.groups().getFirst().replicaIds()).containsExactly(0, 1, 4);
    runPlanner(
        detector,
        1_000 + UnusableReplicaDetector.MOVE_TIMEOUT_MS + UnusableReplicaDetector.RETRY_DELAY_MS);
    assertThat(detector.isUnusable(group, 3)).isFalse();
  }

  @Test
  void moveIsAbandonedOnlyOnceItsDownloadStopsAdvancing() {
    foundCluster(5, 1);
    deadIds.add(2);
    var detector = new UnusableReplicaDetector(Duration.ofSeconds(20));
    int lastProgressMs = 3 * UnusableReplicaDetector.MOVE_TIMEOUT_MS;
    int endMs = lastProgressMs + UnusableReplicaDetector.MOVE_TIMEOUT_MS;
    for (int nowMs = 0; nowMs < endMs; nowMs += 500) {
      downloadOffset = nowMs <= lastProgressMs ? nowMs : nowMs - lastProgressMs; // It restarts.
      runPlanner(detector, nowMs);
      assertThat(layout.groups().getFirst().replicaIds()).contains(3);
    }

    runPlanner(detector, endMs);

    assertThat(layout.groups().getFirst().replicaIds()).doesNotContain(3);
  }

  @Test
  void targetWithoutContactIsAbandonedSooner() {
    foundCluster(5, 1);
    deadIds.add(2);
    Placement group = layout.groups().getFirst();
    terms.put(group.groupId(), 0L);
    var detector = new UnusableReplicaDetector(Duration.ofSeconds(20));
    runPlanner(detector, 0);
    runPlanner(detector, 0);

    runPlanner(detector, UnusableReplicaDetector.CONTACT_TIMEOUT_MS - 1);
    assertThat(layout.groups().getFirst().replicaIds()).contains(3);
    runPlanner(detector, UnusableReplicaDetector.CONTACT_TIMEOUT_MS);
    assertThat(layout.groups().getFirst().replicaIds()).doesNotContain(3);
  }

  @Test
  void replicaThatKeepsFailingIsRebuilt() {
    foundCluster(4, 1);
    var detector = new UnusableReplicaDetector(Duration.ofSeconds(20));
    for (int nowMs = 0; nowMs <= 25_000; nowMs += 5_000) {
      assertThat(layout.groups()).noneMatch(Placement::isChanging);
      quarantinedIds.clear();
      runPlanner(detector, nowMs);
      quarantinedIds.add(2);
      runPlanner(detector, nowMs + 500);
    }

    assertThat(layout.groups()).allMatch(group -> group.replicaIds().equals(List.of(0, 1, 3)));
  }

  @Test
  void commandExpiresWithItsTermOrPlacement() {
    foundCluster(4, 1);
    Placement group = layout.groups().getFirst();
    var command = LocalReplicas.GroupCommand.create(createView(), 0, group, List.of(0, 1));

    assertThat(command.isCurrent(layout, 1)).isTrue();
    assertThat(command.isCurrent(layout, 2)).isFalse();
    assertThat(command.isCurrent(layout.withGroup(group.startChange(List.of(0, 2, 3))), 1))
        .isFalse();
  }

  @Test
  void groupWhoseLeaderHasNotYetSteppedDownNeedsRecovery() {
    foundCluster(3, 1);
    Placement group = layout.groups().getFirst();
    deadIds.add(2);
    assertThat(Operations.needsRecovery(createView(), group, deadIds)).isFalse();

    deadIds.add(1);
    assertThat(Operations.needsRecovery(createView(), group, deadIds)).isTrue();
  }

  @Test
  void recoveryRetiresLostMemberOfGroupThatKeptItsQuorum() {
    foundCluster(4, 6);
    deadIds.add(2);

    layout = Operations.dropNodes(layout, layout, deadIds, Map.of());

    assertThat(layout.getMemberIds()).containsExactly(0, 1, 3);
    assertThat(layout.groups()).noneMatch(group -> group.replicaIds().contains(2));
    runUntilBalanced(Set.of());
    assertThat(layout.groups())
        .allSatisfy(group -> assertThat(group.getHostIds()).containsExactlyInAnyOrder(0, 1, 3));
  }

  @Test
  void lossOfMajorityOutsideControlGroupMayLoseMapVersion() {
    foundCluster(7, 7);

    assertThat(Operations.mayLoseMapVersion(layout, Set.of(4, 5, 6))).isFalse();
    assertThat(Operations.mayLoseMapVersion(layout, Set.of(3, 4, 5, 6))).isTrue();
  }

  private void runPlanner(UnusableReplicaDetector detector, long nowMs) {
    ClusterView view = createView();
    detector.recordView(view, nowMs);
    layout = new ReplicaPlanner(view, deadIds, detector::isUnusable).planLayout();
  }

  /** The model would replace a leaving leader at once. */
  private ClusterView createViewLedByNode0(Placement group) {
    Layout changing = layout;
    layout = layout.withGroup(Placement.foundGroup(group.groupId(), group.founderIds()));
    var view = new ClusterView(changing, createView().reports());
    layout = changing;
    return view;
  }
}
