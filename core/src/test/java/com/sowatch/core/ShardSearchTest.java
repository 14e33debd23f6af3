package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Purpose;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work that searches leave out, as the costs that they read show it. */
class ShardSearchTest {
  private final ShardFixture fixture = new ShardFixture();
  private final Set<Integer> scoredGroups = new HashSet<>();

  @BeforeEach
  void recordScoredGroups() {
    Topology topology = fixture.topology;
    fixture.topology =
        (Topology)
            Proxy.newProxyInstance(
                Topology.class.getClassLoader(),
                new Class<?>[] {Topology.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getCost")) {
                    scoredGroups.add((Integer) arguments[0]);
                  }
                  return method.invoke(topology, arguments);
                });
    fixture.electLeader();
    fixture.advanceTime(14_000);
  }

  @Test
  void searchForAnUpgradeScoresNoHolderInAnotherIsp() {
    fixture.addPeer(2, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.addPeer(4, 1, 0, 50);
    scoredGroups.clear();

    assertThat(viewer.requestList(Purpose.HEARTBEAT, 6).list()).isNull();

    assertThat(scoredGroups).containsExactly(2);
  }

  @Test
  void refreshStillMovesAViewerToAMuchNearerPeerInItsIsp() {
    fixture.addPeer(1, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.addPeer(1, 1, 0, 40);
    long nearestId = fixture.addPeer(0, 1, 0, 50).peerId;

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 6)))
        .containsExactly(nearestId);
  }

  @Test
  void viewerThatAwaitsAHintSearchesOnlyAtItsRefresh() {
    fixture.addPeer(2, 1, 0, 50);
    long nearId = fixture.addPeer(0, 1, 7, 50).peerId;
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.acceptHints();
    viewer.requestList(Purpose.JOIN, 5);
    scoredGroups.clear();

    assertThat(viewer.requestList(Purpose.HEARTBEAT, 7).list()).isNull();
    assertThat(scoredGroups).containsExactly(2);

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 8)))
        .containsExactly(nearId);
  }

  @Test
  void hintedViewerLeavesADistantPeerAtItsHeartbeat() {
    fixture.addPeer(2, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.acceptHints();
    viewer.requestList(Purpose.JOIN, 5);

    long nearId = fixture.addPeer(0, 1, 0, 50).peerId;
    fixture.advanceTime(100);

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .containsExactly(nearId);
  }
}
