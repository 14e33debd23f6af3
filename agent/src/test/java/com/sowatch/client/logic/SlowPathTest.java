package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths and sources that work, but slowly. */
class SlowPathTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {3_000, 8_000})
  void piecesArriveHoweverLateTheFirstByteIs(int firstByteDelayMs) {
    viewer.firstByteDelayMs = firstByteDelayMs;
    readPieces(TITLE, 3);
    assertThat(viewer.acceptedTransfers).extracting(Transfer::getPiece).contains(0, 1, 2);
  }

  @Test
  void slowFirstPieceDoesNotExcuseASlowPeer() {
    playBesideASlowPeer(0);
    viewer.fetchPieces(1);
    viewer.latePieceCount = 0;
    viewer.fetchPieces(10);
    assertThat(viewer.latePieceCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void slowServersDoNotHideAFastOne(int slowCount) {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    server.uploadBytesPerMs = 125;
    IntStream.range(1, slowCount).forEach(_ -> cluster.addServer(4).uploadBytesPerMs = 125);
    cluster.addServer(4).uploadBytesPerMs = 10_000;
    viewer.restart();
    viewer.agent.setStartDirect(true);
    assertThat(readPieces(TITLE, 1)).isLessThan(1_000L * (slowCount + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_000, 2_500, 3_000, 3_500, 4_000})
  void changeOfTitleEndsAComparison(int changeMs) {
    cluster.addServer(4);
    viewer.restart();
    viewer.agent.setStartDirect(true);
    viewer.downlinkBytesPerMs = 375;
    openTitle(TITLE);
    viewer.readAt(0);
    cluster.runFor(changeMs);
    Title nextTitle = createTitle(2, 4_000);

    openTitle(nextTitle);
    assertThat(viewer.countOpenTransfers()).isZero();
    readPieces(nextTitle, 1);

    assertThat(viewer.acceptedTransfers).extracting(Transfer::getTitle).containsOnly(nextTitle);
  }

  @Test
  void comparisonsTakeLittleOfASlowDownlink() {
    cluster.addServer(4);
    viewer.restart();
    viewer.downlinkBytesPerMs = 375;
    assertThat(readPieces(createTitle(1, 8_000), 40))
        .isLessThan(40L * TITLE.pieceBytes() / 375 * 108 / 100);
  }

  @Test
  void readerThatTheRoundTripLimitsGetsMoreSlots() {
    viewer.firstByteDelayMs = 400;
    assertThat(readPieces(new Title(1, 250_000_000, 250_000, 333), 120)).isLessThan(120 * 333);
  }

  @Test
  void slowStartOfASecondTransferDoesNotHideItsGain() {
    var probe =
        new ParallelismProbe(new LinkEstimator(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND));
    probe.recordSample(new LinkEstimator.Sample(420, 420), 0);
    probe.recordSample(new LinkEstimator.Sample(420, 840), 600);

    probe.recordSample(new LinkEstimator.Sample(80, 160), 700);

    assertThat(probe.findUsefulCount(1, 250_000, 750, 700)).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000, 5_000})
  void stallIsOneLatePieceWhateverTheReadTimeout(int readTimeoutMs) {
    openTitle(TITLE);
    viewer.downlinkBytesPerMs = 0;
    for (int elapsedMs = 0; elapsedMs < 12_000; elapsedMs += readTimeoutMs) {
      viewer.readAt(0);
      cluster.runFor(readTimeoutMs);
      viewer.abandonPiece(0);
    }
    viewer.downlinkBytesPerMs = Integer.MAX_VALUE;

    viewer.readAt(0);
    viewer.fetchPieces(1);

    assertThat(viewer.latePieceCount).isEqualTo(1);
  }

  @Test
  void oldEstimateOfTheDownlinkDoesNotPaceCachedPieces() {
    viewer.downlinkBytesPerMs = 125;
    readPieces(TITLE, 1);
    viewer.stop();
    assertThat(viewer.agent.getDownlinkLimitBytesPerMs(cluster.nowMs)).isLessThan(200);

    assertThat(viewer.agent.getDownlinkLimitBytesPerMs(cluster.nowMs + 60_000)).isInfinite();
  }

  @Test
  void roundTripOfSmallPiecesIsNoLimitOfTheDownlink() {
    assertThat(measureDownlinkLimitAtALongRoundTrip(2_500)).isInfinite();
  }

  @Test
  void limitOfASlowDownlinkExcludesTheRoundTrip() {
    assertThat(measureDownlinkLimitAtALongRoundTrip(500)).isBetween(450.0, 550.0);
  }

  /** Reads at 2 Mbit/s, which one transfer at a time supplies. */
  private double measureDownlinkLimitAtALongRoundTrip(int downlinkBytesPerMs) {
    Title title = new Title(1, 200_000_000, 250_000, 1_000);
    server.uploadBytesPerMs = 10_000;
    viewer.downlinkBytesPerMs = downlinkBytesPerMs;
    viewer.firstByteDelayMs = 300;
    viewer.play(title, 0);
    viewer.fetchPieces(30);
    return viewer.agent.getDownlinkLimitBytesPerMs(cluster.nowMs);
  }

  @Test
  void noPieceIsLateAtARoundTripOf100Ms() {
    assertThat(countLatePiecesWithSlowStart(100)).isZero();
  }

  @Test
  @ExpectedFailure("K29")
  void noPieceIsLateAtARoundTripOf400Ms() {
    assertThat(countLatePiecesWithSlowStart(400)).isZero();
  }

  @Test
  void firstPieceKeepsADistantServerThatHasAcceptedItsConnection() {
    viewer.replyDelayMs = 400;

    countLatePiecesWithSlowStart(400);

    assertThat(viewer.startedTransfers).filteredOn(transfer -> transfer.getPiece() == 0).hasSize(1);
  }

  @Test
  void pauseOnALongPathDoesNotCauseAnotherSlowStart() {
    viewer.replyDelayMs = 300;
    countLatePiecesWithSlowStart(300);
    viewer.firstByteDelayMs = 300;
    server.uploadBytesPerMs = 1_200;
    viewer.fetchPieces(3);
    viewer.startedTransfers.clear();
    cluster.runUntil(() -> !viewer.startedTransfers.isEmpty());
    cluster.runFor(600);

    server.uploadBytesPerMs = 10;
    cluster.runFor(1_200);
    server.uploadBytesPerMs = 1_200;

    assertThat(viewer.fetchPieces(1)).containsExactly(viewer.startedTransfers.getFirst());
  }

  @Test
  void slowPeerOnALongPathIsReplacedAfterALatePiece() {
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(TITLE.id(), 1, TITLE.getPieceCount());
    peer.play(TITLE, 1);
    peer.uploadBytesPerMs = 5_000;
    cluster.runFor(1_000);
    viewer.replyDelayMs = 300;
    countLatePiecesWithSlowStart(300);
    viewer.firstByteDelayMs = 300;
    viewer.fetchPieces(30);
    assertAssignedSource(viewer.fetchPieces(1), peer);
    viewer.latePieceCount = 0;

    peer.uploadBytesPerMs = 500;
    server.uploadBytesPerMs = 700;
    viewer.fetchPieces(1);

    // The shard lists the peer again after 30 s.
    assertAssignedSource(viewer.fetchPieces(5), server);
    assertThat(viewer.latePieceCount).isLessThanOrEqualTo(1);
  }

  private int countLatePiecesWithSlowStart(int roundTripMs) {
    server.uploadBytesPerMs = 5_000;
    viewer.agent.setStartDirect(true);
    viewer.firstByteDelayMs = 3 * roundTripMs;
    viewer.slowStartRoundTripMs = roundTripMs;
    viewer.play(TITLE, 0);
    viewer.fetchPieces(10);
    return viewer.latePieceCount;
  }

  @Test
  void piecesArriveIfAConnectionTakesLongerThanTheUsualTimeout() {
    viewer.connectDelayMs = 3_500;
    viewer.firstByteDelayMs = 3 * 3_500;

    readPieces(TITLE, 2);

    assertThat(viewer.acceptedTransfers).extracting(Transfer::getPiece).contains(0, 1);
  }

  /** The responses to a search fill a slow link's queue, so that its winner then pauses. */
  @Test
  void searchDoesNotKeepReplacingWinnersThatPause() {
    IntStream.range(1, 12).forEach(_ -> cluster.addServer(4));
    viewer.restart();
    viewer.pauseAfterFirstByteMs = 9_000;

    assertThat(readPieces(TITLE, 1)).isLessThan(45_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {64_000, 250_000})
  void smallPiecesDoNotKeepAPeerThatIsBelowTheBitrate(int pieceBytes) {
    Title title = new Title(1, 60_000_000, pieceBytes, pieceBytes / 500);
    addPeer(title, 8).uplinkBytesPerMs = 250;
    viewer.agent.setStartDirect(true);
    server.uploadBytesPerMs = 250;
    readPieces(title, 1);
    server.uploadBytesPerMs = 5_000;

    assertThat(readPieces(title, 100)).isLessThan(100L * title.pieceDurationMs());
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250})
  void serverBeyondTheTrackersReplacesASlowPeer(int roundTripMs) {
    playBesideASlowPeer(roundTripMs);

    assertThat(viewer.fetchPieces(3)).allMatch(transfer -> transfer.getSource().isServer());
  }

  @Test
  void slowStartIsNotJudgedByTheRoundTripToTheTrackers() {
    server.uploadBytesPerMs = 5_000;
    server.roundTripMs = 600;
    viewer.agent.setStartDirect(true);

    readPieces(TITLE, 1);

    assertThat(viewer.startedTransfers).filteredOn(transfer -> transfer.getPiece() == 0).hasSize(1);
  }

  @Test
  void earlyStallDoesNotSlowTheSearchAmongSilentServers() {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    IntStream.range(0, 20).forEach(_ -> cluster.addServer(4).isCrashed = true);
    viewer.restart();
    viewer.pauseAfterFirstByteMs = 600_000;
    viewer.play(TITLE, TITLE.getPieceCount() - 1);

    cluster.runFor(120_000);

    List<Transfer> requests = viewer.startedTransfers;
    assertThat(
            IntStream.range(1, requests.size())
                .filter(i -> requests.get(i - 1).getSource().getSourceId() != server.getPeerId())
                .mapToLong(i -> requests.get(i).startedMs - requests.get(i - 1).startedMs))
        .hasSizeGreaterThan(40)
        .allMatch(spacingMs -> spacingMs <= 250);
  }

  @Test
  void peerThatAComparisonSlowsDownIsKept() {
    Title title = createTitle(1, 8_000);
    TestViewer peer = addPeer(title, 8);
    viewer.downlinkBytesPerMs = 375;
    viewer.agent.setStartDirect(true);
    viewer.play(title, 0);

    for (int step = 0; step < 2_400; step++) {
      peer.uploadBytesPerMs = server.gate.getUploadCount() > 0 ? 20 : 1_000;
      cluster.runFor(50);
    }

    assertThat(viewer.acceptedTransfers).hasSizeGreaterThan(10);
    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == peer.getPeerId());
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300, 420})
  void firstPiecesOnASlowDownlinkBlameNoPeer(int downlinkBytesPerMs) {
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    viewer.downlinkBytesPerMs = downlinkBytesPerMs;
    viewer.agent.setStartDirect(true);
    openTitle(TITLE);
    new TestReader(viewer, 0, 0, _ -> 500_000);

    assertAssignedSource(viewer.fetchPieces(8), peer);
    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == peer.getPeerId());
  }

  @Test
  void unequalSharesOfAFullDownlinkDoNotAddSlots() {
    var downlink = new LinkEstimator(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
    var probe = new ParallelismProbe(downlink);
    probe.recordSample(new LinkEstimator.Sample(500, 500), 0);
    LinkEstimator.Mark start = downlink.onTransferStarted(0, 0);
    downlink.onTransferStarted(0, 0);

    LinkEstimator.Sample sample = downlink.measureLink(start, 450_000, 50_000, 1_000);
    downlink.recordSample(sample);
    probe.recordSample(sample, 1_000);

    assertThat(downlink.isSlow()).isTrue();
    assertThat(probe.findUsefulCount(1, 450_000, 1_000, 4_000))
        .as("while the second connection may be in slow start")
        .isEqualTo(2);
    assertThat(probe.findUsefulCount(1, 450_000, 1_000, 10_000)).isEqualTo(1);
  }

  @Test
  void smallGainKeepsASecondTransferOnlyBelowTheBitrate() {
    var probe =
        new ParallelismProbe(new LinkEstimator(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND));
    probe.recordSample(new LinkEstimator.Sample(215, 215), 0);
    probe.recordSample(new LinkEstimator.Sample(120, 240), 600);

    assertThat(probe.findUsefulCount(1, 64_000, 250, 10_000)).isGreaterThan(1);
    assertThat(probe.findUsefulCount(1, 64_000, 200, 10_000)).isEqualTo(1);
  }

  @Test
  void peerThatAServersSlotStarvesIsKept() {
    Title title = new Title(1, 200_000_000, 250_000, 500);
    TestViewer peer = addPeer(title, 1);
    viewer.downlinkBytesPerMs = 375;
    viewer.agent.setStartDirect(true);
    openTitle(title);
    new TestReader(viewer, title, 0, 0, _ -> 500_000);

    for (int step = 0; step < 600; step++) {
      peer.uploadBytesPerMs = server.gate.getUploadCount() > 0 ? 5 : 1_000;
      cluster.runFor(50);
    }

    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == peer.getPeerId());
  }

  @Test
  void smallPiecesPlayWithoutABuffer() {
    assertThat(measureStallMsOfSmallPieces()).isLessThan(3_000);
  }

  @Test
  void smallPiecesPlayIfNoTrackerHasEverAnswered() {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    assertThat(measureStallMsOfSmallPieces()).isLessThan(3_000);
  }

  private long measureStallMsOfSmallPieces() {
    Title title = new Title(1, 200_000_000, 64_000, 256);
    server.uploadBytesPerMs = 10_000;
    viewer.restart();
    viewer.agent.setStartDirect(true);
    openTitle(title);
    var reader = new TestReader(viewer, title, 0, 0, _ -> 250_000);
    cluster.runFor(30_000);
    return reader.stallMs;
  }

  @Test
  void nearServerThatMerelyFinishesFirstDiscardsNoPeer() {
    Title title = new Title(1, 200_000_000, 64_000, 128);
    addPeer(title, 8).roundTripMs = 60;
    cluster.addServer(4);
    viewer.restart();
    viewer.downlinkBytesPerMs = 375;
    readPieces(title, 3);
    viewer.sentExchanges.clear();

    readPieces(title, 468);

    assertThat(viewer.getReportedFailures()).isEmpty();
  }

  /** The downlink was slow for a first piece, and no longer is. */
  private void playBesideASlowPeer(int serverRoundTripMs) {
    addPeer(TITLE, 1).uploadBytesPerMs = 312;
    server.uploadBytesPerMs = 5_000;
    viewer.agent.setStartDirect(true);
    viewer.downlinkBytesPerMs = 250;
    readPieces(TITLE, 1);
    viewer.stop();
    cluster.runFor(5_000);
    server.roundTripMs = serverRoundTripMs;
    openTitle(TITLE);
    viewer.downlinkBytesPerMs = Integer.MAX_VALUE;
    new TestReader(viewer, 0, 4_000, _ -> 500_000);
  }

  /** Adds a peer that holds all pieces but the first. */
  private TestViewer addPeer(Title title, int slotCount) {
    TestViewer peer = cluster.addViewer(slotCount);
    peer.inventory.addPieces(title.id(), 1, title.getPieceCount());
    peer.play(title, 1);
    cluster.runFor(1_000);
    return peer;
  }
}
