package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CopyPlanTest extends ModelCluster {
  @Test
  void removalWaitsUntilEveryOtherMemberHasCompletedItsPlan() {
    foundCluster(3, 1);
    layout = layout.withNode(createNode(3).withState(TrackerNode.State.REMOVING));
    CopyPlan plan = CopyPlan.NONE.updateMembers(createView(), Set.of(), 7);
    completedCopyPlans.put(0, plan);
    completedCopyPlans.put(1, plan);
    completedCopyPlans.put(2, CopyPlan.NONE);
    assertThat(planMemberIds(plan)).contains(3);

    completedCopyPlans.put(2, new CopyPlan(6, plan.excludedIds(), plan.failedIds()));
    assertThat(planMemberIds(plan)).as("after an earlier removal's plan").contains(3);

    completedCopyPlans.put(2, plan);
    assertThat(planMemberIds(plan)).doesNotContain(3);
  }

  @Test
  void silentMemberIsExcludedOnlyOnceItHasFailedOrAnotherIsRemoved() {
    foundCluster(5, 1);
    deadIds.add(4);
    assertThat(CopyPlan.NONE.updateMembers(createView(), Set.of(), 7)).isEqualTo(CopyPlan.NONE);
    assertThat(CopyPlan.NONE.updateMembers(createView(), Set.of(4), 7))
        .isEqualTo(new CopyPlan(7, List.of(4), List.of(4)));

    layout = layout.withNode(createNode(3).withState(TrackerNode.State.REMOVING));
    assertThat(CopyPlan.NONE.updateMembers(createView(), Set.of(), 7))
        .isEqualTo(new CopyPlan(7, List.of(3, 4), List.of()));
  }

  @Test
  void removalDoesNotLeaveASingleCopy() {
    foundCluster(3, 1);
    layout = layout.withNode(createNode(3).withState(TrackerNode.State.REMOVING));
    failedDiskIds.addAll(List.of(1, 2));
    CopyPlan plan = CopyPlan.NONE.updateMembers(createView(), Set.of(), 7);
    completedCopyPlans.put(0, plan);

    assertThat(plan.isComplete(createView())).isFalse();
  }

  @Test
  void removalLeavesAllCopiesInOneZoneOnlyIfTheOtherZonesHaveFailed() {
    zones.putAll(Map.of(0, "a", 1, "a", 2, "b", 3, "b"));
    foundCluster(3, 1);
    layout = layout.withNode(createNode(3).withState(TrackerNode.State.REMOVING));
    deadIds.add(2);
    for (Set<Integer> failedIds : List.of(Set.<Integer>of(), Set.of(2))) {
      CopyPlan plan = CopyPlan.NONE.updateMembers(createView(), failedIds, 7);
      completedCopyPlans.putAll(Map.of(0, plan, 1, plan));

      assertThat(plan.isComplete(createView())).isEqualTo(failedIds.contains(2));
    }
  }

  private List<Integer> planMemberIds(CopyPlan plan) {
    ClusterView view = createView();
    return new ReplicaPlanner(view, Set.of()).planLayout(0, plan.isComplete(view)).getMemberIds();
  }
}
