package com.sowatch.core;

import static com.sowatch.core.ShardFixture.GROUP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerDirectory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowd joins a title that has not been split yet. The fixture's shard is its home. */
class ShardOverflowTest {
  private static final TrackerDirectory DIRECTORY =
      new TrackerDirectory(1, Collections.nCopies(4, List.of(Endpoint.fromIpv4(1, 1))));
  private static final List<Integer> TITLE_IDS =
      IntStream.range(0, 100).filter(id -> DIRECTORY.findShard(id, 0) == 0).boxed().toList();
  private static final int HOT_TITLE_ID = TITLE_IDS.getFirst();

  private final ShardFixture fixture = new ShardFixture();

  @BeforeEach
  void exhaustJoinBurst() {
    fixture.shard.setRouting(new RoutingTable(DIRECTORY, Map.of()));
    fixture.shard.takeLoad(fixture.nowMs);
    assertThat(IntStream.range(0, 1_000).map(_ -> findJoinedShard(HOT_TITLE_ID, 0, false)))
        .containsOnly(0);
  }

  @Test
  void excessJoinsAreSpreadOverOtherShardsByGroup() {
    assertThat(IntStream.range(0, GROUP_COUNT).map(g -> findJoinedShard(HOT_TITLE_ID, g, false)))
        .containsOnly(1, 2, 3);
    assertThat(findJoinedShard(HOT_TITLE_ID, 2, false))
        .isEqualTo(findJoinedShard(HOT_TITLE_ID, 2, false));
  }

  @Test
  void otherTitlesAndRedirectedJoinsStay() {
    assertThat(findJoinedShard(TITLE_IDS.get(1), 0, false)).isZero();
    assertThat(findJoinedShard(HOT_TITLE_ID, 0, true)).isZero();
  }

  @Test
  void homeShardKeeps4000JoinsPerSecond() {
    fixture.advanceTime(100);

    assertThat(IntStream.range(0, 500).filter(_ -> findJoinedShard(HOT_TITLE_ID, 0, false) == 0))
        .hasSize(400);
  }

  @Test
  void splitEndsOverflow() {
    var split =
        new TitleSplit(
            List.of(new TitleSplit.Partition(0, 0), new TitleSplit.Partition(Long.MAX_VALUE, 1)));
    fixture.shard.setRouting(new RoutingTable(DIRECTORY, Map.of(HOT_TITLE_ID, split)));

    assertThat(findJoinedShard(HOT_TITLE_ID, 0, false)).isZero();
  }

  private int findJoinedShard(int titleId, int group, boolean isFallback) {
    ScriptedClient viewer = fixture.addViewer(group);
    var demand = new Demand(titleId, 0, 1, 1, 0, false, isFallback);
    Reply reply = viewer.send(viewer.buildExchange(Purpose.JOIN, demand));
    return reply.refusal().reason() == RefusalReason.WRONG_SHARD ? reply.route().shardId() : 0;
  }
}
