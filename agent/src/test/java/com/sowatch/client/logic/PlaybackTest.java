package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaybackTest extends ClusterFixture {
  @Test
  void playsFromPeerWithAboutOneExchangePerPiece() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(25), seeder);

    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.sentExchanges)
        .hasSizeLessThan(30)
        .filteredOn(exchange -> exchange.purpose().isListRequest())
        .hasSizeBetween(4, 6);
  }

  @Test
  void viewersTakeTurnsOnScarceSlots() {
    cluster.addServer(200);
    IntStream.range(0, 25).forEach(_ -> cluster.addSeeder(TITLE, 3));
    List<TestViewer> viewers = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      viewers.add(cluster.addViewer(0));
      viewers.getLast().play(TITLE, 0);
      cluster.runFor(200);
    }
    cluster.runFor(120_000);
    viewers.forEach(other -> other.acceptedTransfers.clear());

    cluster.runFor(120_000);

    // With 75 slots held all the time, half of the pieces would come from servers.
    List<Transfer> transfers =
        viewers.stream().flatMap(other -> other.acceptedTransfers.stream()).toList();
    assertThat(transfers)
        .filteredOn(transfer -> transfer.getSource().isServer())
        .hasSizeLessThan(transfers.size() / 4);
    assertThat(viewers).allMatch(other -> other.latePieceCount == 0);
  }

  @Test
  void viewersThatStartTogetherLeaveTheServers() {
    cluster.addServer(300).uploadBytesPerMs = 4_000;
    List<TestViewer> viewers = IntStream.range(0, 60).mapToObj(_ -> cluster.addViewer(2)).toList();
    viewers.forEach(other -> other.play(TITLE, 0));
    cluster.runFor(40_000);
    viewers.forEach(other -> other.acceptedTransfers.clear());

    cluster.runFor(80_000);

    List<Transfer> transfers =
        viewers.stream().flatMap(other -> other.acceptedTransfers.stream()).toList();
    assertThat(transfers)
        .filteredOn(transfer -> transfer.getSource().isServer())
        .hasSizeLessThan(transfers.size() / 3);
    assertThat(viewers).allMatch(other -> other.latePieceCount == 0);
  }

  @Test
  void followsPeerThatIsPlayingAhead() {
    TestViewer peer = cluster.addViewer(1);
    peer.play(TITLE, 0);
    peer.fetchPieces(4);
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(25), peer);
  }

  @Test
  void seekCancelsTransferAndFetchesNewPieceOnTime() {
    viewer.play(TITLE, 0);
    cluster.runFor(500);

    viewer.play(TITLE, 500);

    assertThat(viewer.fetchPieces(2)).extracting(Transfer::getPiece).containsExactly(500, 501);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void skipsCachedPieces() {
    viewer.inventory.addPieces(TITLE.id(), 1, 10);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(2)).extracting(Transfer::getPiece).containsExactly(0, 10);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void playsHeldPiecesThatAreNoLongerReported() {
    viewer.inventory.setCapacity(20);
    viewer.inventory.addPieces(TITLE.id(), 0, 20);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(1)).extracting(Transfer::getPiece).containsExactly(20);
  }

  @Test
  void fullCacheKeepsThePiecesAheadOfASeek() {
    viewer.inventory.setCapacity(20);
    viewer.inventory.addPieces(TITLE.id(), 1, 11);
    viewer.inventory.addPieces(TITLE.id(), 100, 110);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(3)).extracting(Transfer::getPiece).containsExactly(0, 11, 12);
    assertThat(viewer.evictedPieces).containsExactly(100, 101, 102);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void smallCacheEvictsNoPieceBeforeItsTurn(int capacity) {
    viewer.inventory.setCapacity(capacity);
    server.uploadBytesPerMs *= 10;
    viewer.play(TITLE, 0);

    for (int piece = 0; piece < 10; piece++) {
      cluster.runFor(TITLE.pieceDurationMs());
      assertThat(viewer.evictedPieces).doesNotContain(piece, piece + 1);
    }

    assertThat(viewer.acceptedTransfers).hasSizeBetween(10, 12);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void fetchesSkippedPieceThatIsEvictedBeforeItsTurn() {
    viewer.inventory.addPieces(TITLE.id(), 0, 10);
    viewer.play(TITLE, 0);
    cluster.runFor(1_000);

    viewer.inventory.removePiece(TITLE.id(), 5);
    viewer.inventory.removePiece(TITLE.id(), 3);

    viewer.pollAgent();

    assertThat(viewer.fetchPieces(3)).extracting(Transfer::getPiece).containsExactly(3, 5, 10);
    assertThat(viewer.latePieceCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {16_000, 2_000, 800})
  void playsEveryBitrateOnTime(int pieceDurationMs) {
    viewer.play(createTitle(2, pieceDurationMs), 0);

    cluster.runFor(60_000);

    assertAssignedSource(viewer.acceptedTransfers, server);
    assertThat(viewer.acceptedTransfers).hasSizeGreaterThan(56_000 / pieceDurationMs);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void releasesLeaseAtEndOfTitle() {
    viewer.play(TITLE, TITLE.getPieceCount() - 2);
    viewer.fetchPieces(2);

    cluster.runFor(6_000);

    assertThat(cluster.countLeases()).isZero();
  }

  @Test
  void reportsTheBytesOfAReleasedLease() {
    server.uploadBytesPerMs *= 100;
    viewer.play(TITLE, TITLE.getPieceCount() - 2);
    viewer.fetchPieces(2);

    viewer.leave();
    cluster.runFor(1_000);

    assertThat(cluster.deliveredBytes).isBetween(4_000_000L, 4_002_048L);
    assertThat(cluster.countLeases()).isZero();
  }

  @Test
  void usesNoListWhoseMapVersionCannotBeStored() {
    viewer.isStorageFailing = true;
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(8)).allMatch(Transfer::isDirect);

    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.sentExchanges).hasSizeLessThan(20);
    assertThat(viewer.sentExchanges.getLast().demand().minMapVersion()).isEqualTo(1);
    viewer.isStorageFailing = false;
    cluster.runFor(20_000);
    assertAssignedSource(viewer.fetchPieces(2), server);
    assertThat(viewer.persistedMapVersion).isEqualTo(1);
  }
}
