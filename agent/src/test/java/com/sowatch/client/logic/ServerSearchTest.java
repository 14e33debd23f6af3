package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import com.sowatch.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No tracker is reachable, and only the last server of the descriptor can serve. */
class ServerSearchTest extends ClusterFixture {
  /** The time after a piece's deadline at which the lab's checker reports a violation. */
  private static final int STARVATION_MS = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 100, 511})
  void findsServerAfterSilentOnes(int silentCount) {
    addOtherServers(silentCount).forEach(other -> other.isCrashed = true);

    assertPieceArrivesWithin(Timing.PIECE_DEADLINE_MS + STARVATION_MS);
  }

  @Test
  void findsServerAfterFullOnes() {
    addOtherServers(64).forEach(other -> other.gate.setSlotCount(0));

    assertPieceArrivesWithin(Timing.PIECE_DEADLINE_MS + STARVATION_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 21_000, 22_000, 23_000, 24_000})
  void findsServerThatReturnsDuringTheSearch(int outageMs) {
    addOtherServers(64).forEach(other -> other.isCrashed = true);
    server.isCrashed = true;
    cluster.runFor(outageMs);

    server.restart();

    assertPieceArrivesWithin(STARVATION_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 6_000, 7_000, 8_000, 9_000})
  void findsServerThatOnlyALaterDescriptorNames(int delayMs) {
    addOtherServers(5).forEach(other -> other.isCrashed = true);
    ServerAddress address = cluster.servers.removeLast();
    viewer.agent.applyDescriptor(cluster.directory, List.copyOf(cluster.servers));
    cluster.runFor(delayMs);

    cluster.servers.add(address);

    // The spacing of descriptor requests, two checks, and the transfer at the slot rate.
    assertPieceArrivesWithin(2_000 + 500 + 2_000);
  }

  @Test
  void fullServerDoesNotHideOneThatWasUnreachable() {
    addOtherServers(1).getFirst().gate.setSlotCount(0);
    server.isCrashed = true;
    cluster.runFor(4_000);

    server.restart();

    assertPieceArrivesWithin(6_000);
  }

  @Test
  void staysWithTheServerThatAnswered() {
    addOtherServers(20).forEach(other -> other.isCrashed = true);
    viewer.fetchPieces(3);
    cluster.runFor(10_000);
    viewer.startedTransfers.clear();

    viewer.fetchPieces(3);

    assertThat(viewer.startedTransfers).hasSizeLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 31_000, 32_000, 33_000})
  void findsSlotThatBecomesFreeAmongFullServers(int fullMs) {
    addOtherServers(64).forEach(other -> other.gate.setSlotCount(0));
    server.gate.setSlotCount(0);
    cluster.runFor(fullMs);

    server.gate.setSlotCount(1);

    // One request to each server, and the transfer at the slot rate.
    assertPieceArrivesWithin(65 * 50 + 2_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 200})
  void overloadedServersGetAtMostElevenRequestsASecondForAllPieces(int otherCount) {
    addOtherServers(otherCount).forEach(other -> other.isOverloaded = true);
    server.isOverloaded = true;
    cluster.runFor(30_000);
    viewer.startedTransfers.clear();

    cluster.runFor(28_000);

    assertThat(viewer.startedTransfers).hasSizeBetween(28, 11 * 28);
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 32_000, 34_000, 36_000})
  void findsServerWhoseOverloadEndsAmongOverloadedOnes(int overloadMs) {
    addOtherServers(63).forEach(other -> other.isOverloaded = true);
    server.isOverloaded = true;
    cluster.runFor(overloadMs);

    server.isOverloaded = false;

    assertPieceArrivesWithin(STARVATION_MS);
  }

  @Test
  void findsFormerlyOverloadedServerThatADescriptorMovesToTheFront() {
    addOtherServers(100).forEach(other -> other.isOverloaded = true);
    server.isOverloaded = true;
    cluster.runFor(30_000);

    server.isOverloaded = false;
    Collections.rotate(cluster.servers, 1);

    assertPieceArrivesWithin(STARVATION_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12_000})
  void findsFreeSlotInLongestDescriptor(int fullMs) {
    addOtherServers(511).forEach(other -> other.gate.setSlotCount(0));
    server.gate.setSlotCount(0);
    cluster.runFor(fullMs);

    server.gate.setSlotCount(1);

    assertPieceArrivesWithin(STARVATION_MS + (fullMs == 0 ? Timing.PIECE_DEADLINE_MS : 0));
  }

  @Test
  void overloadedServersDoNotHideOneThatWasFull() {
    addOtherServers(64).forEach(other -> other.isOverloaded = true);
    server.gate.setSlotCount(0);
    cluster.runFor(30_000);

    server.gate.setSlotCount(1);

    assertPieceArrivesWithin(1_100 + 2_200);
  }

  @Test
  void crowdAddsAtMostTheInvitedRetriesToEachFullServer() {
    addOtherServers(9).forEach(other -> other.gate.setSlotCount(0));
    server.gate.setSlotCount(0);
    List<TestViewer> crowd = Stream.generate(() -> cluster.addViewer(0)).limit(300).toList();
    crowd.forEach(other -> other.play(TITLE, TITLE.getPieceCount() - 1));
    cluster.runFor(30_000);
    crowd.forEach(other -> other.startedTransfers.clear());

    cluster.runFor(10_000);

    // Each viewer asks each of the 10 servers once in 7 s, and each server invites 100 retries a
    // second.
    int requestCount = crowd.stream().mapToInt(other -> other.startedTransfers.size()).sum();
    assertThat(requestCount / 10).isBetween(300, 300 * 10 / 7 + 10 * 100);
  }

  @Test
  void asksOneServerAtMostOnceASecond() {
    server.gate.setSlotCount(0);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.play(TITLE, TITLE.getPieceCount() - 1);
    cluster.runUntil(() -> !viewer.startedTransfers.isEmpty());
    cluster.runFor(4_900);
    assertThat(viewer.startedTransfers).hasSize(5);
  }

  @Test
  @ExpectedFailure("K24")
  void findsServerWhoseOverloadEndsAfterMoreThan64OverloadedOnes() {
    addOtherServers(200).forEach(other -> other.isOverloaded = true);
    server.isOverloaded = true;
    cluster.runFor(30_000);
    server.isOverloaded = false;
    assertPieceArrivesWithin(STARVATION_MS);
  }

  @Test
  void everyServerOfTheLongestDescriptorIsAskedWithinFiveMinutesOfOverload() {
    addOtherServers(511).forEach(other -> other.isOverloaded = true);
    server.isOverloaded = true;
    cluster.runFor(30_000);
    viewer.startedTransfers.clear();

    cluster.runFor(300_000);

    assertThat(viewer.startedTransfers.stream().map(Transfer::getSource).distinct().count())
        .isEqualTo(512);
    assertThat(viewer.startedTransfers.size()).isLessThanOrEqualTo(11 * 300);
  }

  @Test
  void stopCancelsEveryRequest() {
    List<TestServer> others = addOtherServers(5);
    viewer.firstByteDelayMs = 60_000;
    cluster.runFor(4_000);
    assertThat(others).filteredOn(other -> other.gate.getDirectLoadPercent() > 0).hasSize(5);

    viewer.stop();

    assertThat(others).allMatch(other -> other.gate.getDirectLoadPercent() == 0);
  }

  /** Puts {@code count} servers before {@code server} in the descriptor, and starts playback. */
  private List<TestServer> addOtherServers(int count) {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    List<TestServer> others = Stream.generate(() -> cluster.addServer(2)).limit(count).toList();
    Collections.rotate(cluster.servers, -1);
    viewer.restart();
    viewer.play(TITLE, 0);
    return others;
  }

  private void assertPieceArrivesWithin(int timeoutMs) {
    cluster.runFor(timeoutMs);
    assertThat(viewer.acceptedTransfers)
        .isNotEmpty()
        .allMatch(transfer -> transfer.getSource().getSourceId() == server.getPeerId());
  }
}
