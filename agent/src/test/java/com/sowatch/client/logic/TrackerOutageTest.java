package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers while trackers are away, and the viewer's links when they return. */
class TrackerOutageTest extends ClusterFixture {
  @Test
  void smallPiecesArriveAtTheirBitrate() {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    var title = new Title(1, 250_000_000, 250_000, 500);
    assertThat(readPieces(title, 80)).isLessThan(80 * 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void readerWithoutABufferDoesNotWaitForADistantServer(int roundTripMs) {
    TestReader reader = readFromDistantServer(roundTripMs);
    reader.stallMs = 0;

    cluster.runFor(60_000);

    assertThat(reader.stallMs).isZero();
  }

  @Test
  void shortPiecesOfADistantServerAreNotRequestedEarly() {
    var title = new Title(1, 250_000_000, 250_000, 1_000);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    server.roundTripMs = 300;
    openTitle(title);
    var reader = new TestReader(viewer, title, 0, 2_000, _ -> 250_000);

    cluster.runFor(60_000);

    assertThat(viewer.startedTransfers.getLast().getPiece() - reader.getSecond()).isLessThan(3);
  }

  @Test
  void readerOfADistantServerReturnsToPeersAfterTheOutage() {
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    readFromDistantServer(600);

    cluster.shards.forEach(shard -> shard.isReachable = true);
    cluster.runFor(60_000);

    assertAssignedSource(viewer.fetchPieces(3), peer);
  }

  /** Plays for 30 s without trackers. */
  private TestReader readFromDistantServer(int roundTripMs) {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    server.uploadBytesPerMs = 1_500;
    server.roundTripMs = roundTripMs;
    openTitle(TITLE);
    var reader = new TestReader(viewer, 0, 0, _ -> 500_000);
    cluster.runFor(30_000);
    return reader;
  }

  @Test
  void repeatedShortReadsGetTheirPiece() {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    openTitle(TITLE);
    for (int count = 0; count < 12; count++) {
      viewer.readAt(0);
      cluster.runFor(500);
      viewer.abandonPiece(0);
    }
    assertThat(viewer.containsPiece(TITLE.id(), 0)).isTrue();
  }

  @Test
  void seekDuringASearchExcludesNoServer() {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.agent.setStartDirect(true);
    viewer.inventory.addPieces(TITLE.id(), 0, 3);
    viewer.firstByteDelayMs = Integer.MAX_VALUE;
    openTitle(TITLE);
    viewer.readAt(0);
    cluster.runUntil(() -> viewer.startedTransfers.size() == 2);
    viewer.readAt(3L * TITLE.pieceBytes());
    cluster.runFor(8_000);
    viewer.stop();
    assertThat(server.gate.getDirectLoadPercent()).as("load of requests left open").isZero();
  }

  @Test
  void viewerWhoseUploadsResumeOnAFallbackShardReturnsHome() {
    TestViewer peer = cluster.addViewer(1);
    peer.agent.setSlotCount(0, cluster.nowMs);
    peer.play(TITLE, 0);
    peer.fetchPieces(2);
    cluster.getShard(TITLE, 0).isReachable = false;
    cluster.runFor(90_000);
    peer.inventory.putRetentionValue(new RetentionValue(TITLE.id(), 0, 1_000, 1));
    peer.agent.setSlotCount(1, cluster.nowMs);
    peer.poll();
    cluster.getShard(TITLE, 0).isReachable = true;
    cluster.runFor(90_000);
    peer.sentExchanges.clear();
    assertAssignedSource(peer.fetchPieces(3), server);
    assertThat(peer.sentExchanges)
        .extracting(Exchange::shardId)
        .containsOnly(cluster.directory.findShard(TITLE.id(), 0));
  }

  @Test
  void viewerLeavesAShardThatANewerDirectoryLacks() {
    int titleId =
        IntStream.range(0, 100)
            .filter(id -> cluster.directory.findShard(id, 0) == 2)
            .findFirst()
            .orElseThrow();
    Title title = createTitle(titleId, 4_000);
    TestViewer peer = cluster.addViewer(1);
    peer.play(title, 0);
    peer.fetchPieces(2);
    cluster.shards.get(2).isReachable = false;
    cluster.moveTitle(title, cluster.directory.findShard(titleId, 1) == 0 ? 1 : 2);
    peer.agent.applyDescriptor(
        new TrackerDirectory(2, cluster.directory.shardReplicas().subList(0, 1)), cluster.servers);
    peer.poll();
    cluster.runFor(90_000);
    peer.sentExchanges.clear();
    assertAssignedSource(peer.fetchPieces(3), server);
    assertThat(peer.sentExchanges).extracting(Exchange::shardId).containsOnly(0);
  }

  @Test
  void stallDoesNotMakeLaterPiecesLate() {
    var queue = new ClockQueue(TITLE, 0, viewer.inventory, new LinkEstimator(8_000_000), 0);
    for (long nowMs = 0; nowMs <= 20_000; nowMs += 1_000) {
      queue.updateJobs(0, 1, nowMs);
    }
    assertThat(queue.jobs).extracting(job -> job.isLate(20_000)).containsExactly(true, false);
  }
}
