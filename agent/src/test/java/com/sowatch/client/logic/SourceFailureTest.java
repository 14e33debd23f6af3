package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Timing;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceFailureTest extends ClusterFixture {
  private final TestViewer seeder = cluster.addSeeder(TITLE, 2);

  @Test
  void deadSourceIsReplacedBeforeDeadline() {
    seeder.isCrashed = true;
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(3), server);

    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.getReportedFailures())
        .containsExactly(
            new SourceFailure(seeder.getPeerId(), FailureKind.SUSPECTED),
            new SourceFailure(seeder.getPeerId(), FailureKind.UNREACHABLE));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600, 1_000, 1_500, 1_900})
  void stalledTransferResumesByRangeBeforeDeadline(int crashDelayMs) {
    viewer.play(TITLE, 0);
    cluster.runFor(crashDelayMs);
    seeder.isCrashed = true;

    Transfer rest = viewer.fetchPieces(1).getFirst();

    assertThat(rest.getOffset())
        .isPositive()
        .isEqualTo(viewer.getReceivedBytes(requireNonNull(rest.getPrevious())));
    assertThat(viewer.latePieceCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 250, 450})
  void tricklingSourceIsReplacedBeforeDeadline(int uploadBytesPerMs) {
    seeder.uploadBytesPerMs = uploadBytesPerMs;
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(3), server);

    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.getReportedFailures())
        .containsExactly(
            new SourceFailure(seeder.getPeerId(), FailureKind.SUSPECTED),
            new SourceFailure(seeder.getPeerId(), FailureKind.SLOW));
  }

  @Test
  void slowSourceThatMeetsDeadlineIsKept() {
    seeder.uploadBytesPerMs = 600;
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(5), seeder);
  }

  @Test
  void viewerOnSlowLinkProgressesWithoutAccusingEverySource() {
    seeder.uploadBytesPerMs = 200;
    server.uploadBytesPerMs = 200;
    viewer.play(TITLE, 0);

    viewer.fetchPieces(8);

    assertThat(viewer.startedTransfers).hasSizeLessThan(20);
  }

  @Test
  void corruptPieceIsRefetchedAndBlamed() {
    seeder.isCorrupt = true;
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(3), server);

    assertThat(viewer.getReportedFailures())
        .containsExactly(new SourceFailure(seeder.getPeerId(), FailureKind.CORRUPT));
  }

  @Test
  void stitchedPieceBlamesOnlyCorruptFirstSegment() {
    seeder.isCorrupt = true;
    seeder.uploadBytesPerMs = 100;
    viewer.play(TITLE, 0);

    viewer.fetchPieces(3);

    assertThat(viewer.getReportedFailures())
        .filteredOn(failure -> failure.kind() == FailureKind.CORRUPT)
        .containsExactly(new SourceFailure(seeder.getPeerId(), FailureKind.CORRUPT));
  }

  @Test
  void stitchedPieceBlamesOnlyCorruptLastSegmentAndShardCountsIt() {
    viewer.play(TITLE, 0);
    cluster.runFor(100);
    TestViewer corruptSeeder = cluster.addSeeder(TITLE, 1);
    corruptSeeder.isCorrupt = true;
    cluster.runFor(600);
    seeder.isCrashed = true;

    viewer.fetchPieces(10);

    assertThat(viewer.getReportedFailures())
        .filteredOn(failure -> failure.kind() == FailureKind.CORRUPT)
        .containsExactly(new SourceFailure(corruptSeeder.getPeerId(), FailureKind.CORRUPT));
    assertThat(viewer.startedTransfers)
        .filteredOn(transfer -> transfer.getSource().getSourceId() == corruptSeeder.getPeerId())
        .singleElement()
        .matches(transfer -> transfer.getOffset() > 0);
  }

  @Test
  void directPathSkipsDeadServerBeforeDeadline() {
    TestServer secondServer = cluster.addServer(2);
    viewer.restart();
    server.isCrashed = true;
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(5))
        .allMatch(transfer ->
            transfer.isDirect() && transfer.getSource().getSourceId() == secondServer.getPeerId());
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void directPathFindsServerThatIsNotInItsDescriptor() {
    TestServer newServer = cluster.addServer(2);
    server.isCrashed = true;
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(2))
        .allMatch(transfer -> transfer.getSource().getSourceId() == newServer.getPeerId());
  }

  @Test
  void directPathAsksForADescriptorBeforeTryingEveryServer() {
    List<TestServer> deadServers = Stream.generate(() -> cluster.addServer(2)).limit(20).toList();
    viewer.restart();
    server.isCrashed = true;
    deadServers.forEach(deadServer -> deadServer.isCrashed = true);
    cluster.servers.clear();
    TestServer newServer = cluster.addServer(2);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(1).getFirst().getSource().getSourceId())
        .isEqualTo(newServer.getPeerId());
    assertThat(viewer.startedTransfers)
        .filteredOn(transfer -> transfer.getPiece() == 0)
        .hasSizeLessThan(5);
  }

  @Test
  void distantSourcesAreKeptOnceOneHasAnswered() {
    viewer.firstByteDelayMs = 1_200;
    viewer.play(TITLE, 0);
    viewer.fetchPieces(1);
    viewer.startedTransfers.clear();
    TestViewer secondSeeder = cluster.addSeeder(TITLE, 2);
    seeder.leave();

    assertAssignedSource(viewer.fetchPieces(10).subList(5, 10), secondSeeder);
    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == secondSeeder.getPeerId());
  }

  @Test
  void heldSlotsAreNotOfferedUntilEarlierBudgetsHaveExpired() {
    seeder.agent.holdSlots(cluster.nowMs);
    seeder.sentExchanges.clear();

    cluster.runFor(Timing.BUDGET_RECLAIM_MS - 1);
    assertThat(seeder.sentExchanges).isNotEmpty().allMatch(sent -> sent.offer().budget() == 0);
    cluster.runFor(10_000);
    assertThat(seeder.sentExchanges.getLast().offer().budget()).isEqualTo(2);
  }

  @Test
  void viewerWithoutAnySourceRetriesAtBoundedRateAndRecovers() {
    seeder.isCrashed = true;
    server.isCrashed = true;
    viewer.play(TITLE, 0);

    cluster.runFor(60_000);
    assertThat(viewer.sentExchanges).hasSizeLessThan(90);
    server.restart();

    assertThat(viewer.fetchPieces(5).getLast().isDirect()).isFalse();
  }

  @Test
  void serverThatRefusesAtOnceCausesAtMostTwoRepairsASecond() {
    viewer.firstByteDelayMs = 60_000;
    viewer.play(TITLE, TITLE.getPieceCount() - 1);

    for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 5) {
      cluster.runFor(5);
      while (!viewer.startedTransfers.isEmpty()) {
        Transfer transfer = viewer.startedTransfers.removeFirst();
        viewer.cancelTransfer(transfer);
        viewer.agent.onTransferFailed(transfer, FailureKind.UNREACHABLE, cluster.nowMs);
        viewer.poll();
      }
    }

    assertThat(viewer.sentExchanges.size()).isBetween(1, 30);
  }
}
