package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.replication.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SuccessorPlannerTest {
  /** Node 1 is the less loaded follower of shard 0, and leads shard 2. */
  private static final List<SuccessorPlanner.Shard> SHARDS =
      List.of(
          new SuccessorPlanner.Shard(0, List.of(1, 2), Replica.NO_LEADER, 10),
          new SuccessorPlanner.Shard(2, List.of(0, 1), Replica.NO_LEADER, 20),
          new SuccessorPlanner.Shard(1, List.of(0, 2), Replica.NO_LEADER, 10));

  @Test
  void successorWithAnIdleThreadIsPreferredToALessLoadedNode() {
    assertThat(planFirstSuccessor(3)).isEqualTo(1);
    assertThat(planFirstSuccessor(2)).isEqualTo(2);
  }

  @Test
  void loadDecidesIfNoThreadIsIdle() {
    assertThat(planFirstSuccessor(1)).isEqualTo(1);
  }

  private static int planFirstSuccessor(int threadCount) {
    return SuccessorPlanner.planSuccessors(SHARDS, Map.of(), Map.of(), _ -> threadCount).getFirst();
  }
}
