package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.TrackerNode.State.ACTIVE;
import static com.sowatch.tracker.control.TrackerNode.State.DRAINING;
import static com.sowatch.tracker.control.TrackerNode.State.REMOVED;
import static com.sowatch.tracker.control.TrackerNode.State.REMOVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Json;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first founding has nodes 0 to 4, and the second nodes 0 to 2. Both have three shards. */
class LayoutMergerTest extends ModelCluster {
  private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);

  @TempDir private Path directory;
  private MockControlGroup firstGroup;
  private MockControlGroup secondGroup;
  private MockControlGroup.Node first;
  private MockControlGroup.Node second;

  @BeforeEach
  void startGroups() throws IOException {
    firstGroup = new MockControlGroup(directory);
    secondGroup = new MockControlGroup(directory);
    foundCluster(3, 3);
    secondGroup.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
    foundCluster(5, 3);
    firstGroup.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(moveControlGroup(layout, 0, 3, 4)));
    first = firstGroup.addNode();
    second = secondGroup.addNode();
  }

  @AfterEach
  void stopGroups() throws IOException {
    firstGroup.close();
    secondGroup.close();
  }

  @Test
  void addedShardsAvoidMembersThatAreDown() throws Exception {
    addShards(second, 8);

    Layout merged = mergeFoundings(Set.of(4));

    assertThat(merged.getShards()).hasSize(8);
    assertThat(merged.addition()).isEqualTo(ShardAddition.start(3));
    assertThat(merged.getShards().subList(3, 8)).noneMatch(each -> each.replicaIds().contains(4));
  }

  @Test
  void addedShardsFollowAnAdditionOfTheFirstFounding() throws Exception {
    addShards(first, 4);
    addShards(second, 8);

    assertThat(mergeFoundings(Set.of()).getShards()).hasSize(4);
    assertThat(addPendingShards(Set.of()).getShards()).hasSize(4);

    changeLayout(first, "shard-count", current -> current.withAddition(null));
    assertThat(addPendingShards(Set.of()).getShards()).hasSize(8);
  }

  @Test
  void addedShardsWaitForEnoughTrackers() throws Exception {
    addShards(second, 8);
    Set<Integer> downIds = Set.of(0, 1, 2);

    assertThat(mergeFoundings(downIds).getShards()).hasSize(3);
    long revision = firstGroup.table.getRevision();
    addPendingShards(downIds);
    assertThat(firstGroup.table.getRevision()).isEqualTo(revision);

    assertThat(addPendingShards(Set.of()).getShards()).hasSize(8);
  }

  @Test
  void laterStateOfEachNodeWins() throws Exception {
    setState(first, 0, DRAINING);
    setState(second, 0, ACTIVE);
    setState(second, 1, DRAINING);
    setState(first, 1, ACTIVE);
    setState(second, 5, DRAINING);
    setState(second, 2, REMOVED);
    setState(first, 3, DRAINING);

    assertThat(mergeFoundings(Set.of()).nodes().values())
        .extracting(TrackerNode::state)
        .containsExactly(ACTIVE, ACTIVE, REMOVING, DRAINING, ACTIVE, DRAINING);
  }

  @Test
  void splitFollowsItsTitleToANewIdAndUsesAnnouncedShards() throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    addShards(second, 8);
    pinSplit(second, 8, 2_000);
    pinSplit(first, 2, 1_000);

    Layout merged = mergeFoundings(Set.of());

    int seriesId = first.catalogue.findTitle("series").title().id();
    assertThat(merged.splitPinsMs()).isEqualTo(Map.of(0, 1_000L, seriesId, 2_000L));
    assertThat(merged.splits().get(seriesId).partitions())
        .extracting(TitleSplit.Partition::shardId)
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void laterSplitOfACommonTitleWins() throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("film", 1);
    pinSplit(second, 3, 2_000);
    pinSplit(first, 2, 1_000);

    assertThat(mergeFoundings(Set.of()).splitPinsMs()).isEqualTo(Map.of(0, 1_000L));
  }

  @Test
  void foundingWhoseQuorumIsOnItsOwnNodesIsRefused() throws Exception {
    setState(second, 5, ACTIVE);
    setState(second, 6, ACTIVE);
    changeLayout(second, "nodes/6", current -> moveControlGroup(current, 1, 5, 6));

    assertThatThrownBy(() -> mergeFoundings(Set.of())).hasMessageContaining("its members are");
  }

  @Test
  void founderThatTheFirstFoundingRemovedStaysRemoved() throws Exception {
    setState(first, 2, REMOVED);
    setState(second, 2, DRAINING);

    assertThat(mergeFoundings(Set.of()).getMemberIds()).containsExactly(0, 1, 3, 4);
  }

  @Test
  @ExpectedFailure("twin-5")
  void foundingsMergeAfterTheRemovalOfTwoFounders() throws Exception {
    setState(first, 1, REMOVED);
    setState(first, 2, REMOVED);
    second.publishTitle("series", 1);

    assertThatNoException().isThrownBy(() -> mergeFoundings(Set.of()));
  }

  @Test
  void replacementInheritsASplitOfTheOtherFounding() throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("film", 1);
    pinSplit(first, 2, 1_000);
    int successorId = second.publishTitle("film", 2).title().id();

    assertThat(mergeFoundings(Set.of()).splitPinsMs()).containsEntry(successorId, 1_000L);
  }

  private static Layout moveControlGroup(Layout current, Integer... nodeIds) {
    return current.withGroup(Placement.foundGroup(Layout.CONTROL_GROUP_ID, List.of(nodeIds)));
  }

  private static void addShards(MockControlGroup.Node node, int shardCount) throws Exception {
    changeLayout(
        node, "shard-count", current -> Operations.addShards(current, shardCount, FOUNDER_IDS));
  }

  private void setState(MockControlGroup.Node node, int nodeId, TrackerNode.State state)
      throws Exception {
    changeLayout(
        node, "nodes/" + nodeId, current -> current.withNode(createNode(nodeId).withState(state)));
  }

  private static void pinSplit(MockControlGroup.Node node, int partitionCount, long untilMs)
      throws Exception {
    var split =
        new TitleSplit(
            IntStream.range(0, partitionCount)
                .mapToObj(index -> new TitleSplit.Partition(index, index))
                .toList());
    changeLayout(
        node, "splits/0", current -> current.withSplits(Map.of(0, split), Map.of(0, untilMs)));
  }

  private static void changeLayout(
      MockControlGroup.Node node, String subject, UnaryOperator<Layout> change) throws Exception {
    Thread.sleep(5);
    new Setting<>(node.store, ControlPlane.LAYOUT_KEY, Layout.class, null)
        .updateValue(node.createGuard(), subject, change);
  }

  private Layout addPendingShards(Set<Integer> downIds) throws InterruptedException {
    var setting = new Setting<>(first.store, ControlPlane.LAYOUT_KEY, Layout.class, null);
    LayoutMerger.addPendingShards(first.store, setting, downIds);
    return setting.getValue();
  }

  private Layout mergeFoundings(Set<Integer> downIds) throws InterruptedException {
    first.store.confirmCopy();
    new SecondFounding(secondGroup.table, downIds)
        .mergeTable(first.store, ControlBackup.parseLayout(firstGroup.table));
    return ControlBackup.parseLayout(firstGroup.table);
  }
}
