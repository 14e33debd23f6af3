package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Track;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Playback that follows readers. */
class ReaderTest extends ClusterFixture {
  private static final long PIECE_BYTES = TITLE.pieceBytes();
  private static final int MBIT = 125_000;
  private static final List<Track> TRACKS =
      List.of(new Track(0, 600, 4_000), new Track(600, 900, 8_000), new Track(900, 1_000, 50_000));

  ReaderTest() {
    viewer.followReaders(TITLE, List.of(new Track(0, 1_000, 4_000)));
  }

  @Test
  void pausedReaderStopsFetchingAndReleasesLease() {
    readSequentially(0);

    cluster.runFor(100_000);

    assertThat(viewer.acceptedTransfers).hasSize(16);
    assertThat(cluster.countLeases()).isZero();
    viewer.readAt(16 * PIECE_BYTES);
    assertAssignedSource(viewer.fetchPieces(1), server);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void pausedReaderKeepsItsPieceWhileOthersArePrefetched() {
    viewer.inventory.setCapacity(20);
    viewer.inventory.addPieces(TITLE.id(), 0, 1);
    viewer.inventory.addPieces(TITLE.id(), 100, 119);
    readSequentially(0);

    viewer.fetchPieces(10);

    assertThat(viewer.inventory.findNextAbsent(TITLE.id(), 0)).isEqualTo(11);
  }

  @Test
  void readerWithShortWindowKeepsItsLease() {
    viewer.inventory.setCapacity(2);
    cluster.addSeeder(TITLE, 1);
    var reader = new TestReader(viewer, 0, 3_000, _ -> 4 * MBIT);

    cluster.runFor(40_000);

    assertThat(reader.stallMs).isZero();
    assertThat(listLeaseIds()).hasSize(1);
    assertNoBytesAreDiscarded();
  }

  @Test
  void readerThatJumpsBackIntoCacheGetsGapFilled() {
    viewer.inventory.addPieces(TITLE.id(), 0, 2);
    readSequentially(10);
    cluster.runFor(5_000);

    readSequentially(0);

    cluster.runFor(12_000);
    assertThat(viewer.inventory.findNextAbsent(TITLE.id(), 0)).isGreaterThanOrEqualTo(4);
    assertThat(viewer.inventory.findNextAbsent(TITLE.id(), 10)).isLessThanOrEqualTo(14);
  }

  @Test
  void channelThatClosesAfterASeekIsNotPrefetched() {
    readSequentially(0);
    viewer.readAt(50 * PIECE_BYTES);

    viewer.agent.recordClose(200_000, cluster.nowMs);

    cluster.runFor(20_000);
    assertThat(viewer.acceptedTransfers).extracting(Transfer::getPiece).containsExactly(0, 50);
  }

  @Test
  void probeFetchesOnlyItsOwnPiece() {
    viewer.readAt(999 * PIECE_BYTES);
    viewer.fetchPieces(1);
    viewer.readAt(7 * PIECE_BYTES);

    cluster.runFor(30_000);

    assertThat(viewer.startedTransfers).extracting(Transfer::getPiece).containsExactly(999, 7);
  }

  @Test
  void abandonedReadsDoNotDelayTheFinalSeek() {
    viewer.downlinkBytesPerMs = 1_250;
    readSequentially(0);
    for (int piece = 10; piece <= 50; piece += 10) {
      viewer.readAt(piece * PIECE_BYTES);
      cluster.runFor(200);
      viewer.abandonPiece(piece);
    }

    viewer.readAt(60 * PIECE_BYTES);
    cluster.runFor(2_300);

    assertThat(viewer.containsPiece(TITLE.id(), 60)).isTrue();
  }

  @Test
  void readerThatReturnsResumesItsPiece() {
    viewer.readAt(0);
    cluster.runFor(1_000);
    viewer.abandonPiece(0);
    readSequentially(50);

    viewer.readAt(0);

    cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), 0));
    assertThat(viewer.countReceivedBytes(0)).isEqualTo(PIECE_BYTES);
  }

  @Test
  void overdueReadIsLateAlsoIfItsReaderGivesUp() {
    server.isCrashed = true;
    viewer.readAt(0);
    viewer.readAt(20 * PIECE_BYTES);
    cluster.runFor(4_100);

    viewer.abandonPiece(0);
    server.isCrashed = false;
    server.poll();

    viewer.fetchPieces(1);
    cluster.runFor(22_000);
    assertThat(viewer.latePieceCount).isEqualTo(2);
    assertThat(
            viewer.sentExchanges.stream()
                .distinct()
                .mapToInt(e -> e.usage().latePieceCount())
                .sum())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void sceneAboveTheSlotRateDoesNotStall(int peerCount) {
    server.uploadBytesPerMs = peerCount == 0 ? 1_125 : 20_000;
    IntStream.range(0, peerCount)
        .forEach(_ -> cluster.addSeeder(TITLE, 1).uploadBytesPerMs = 1_125);
    var reader = new TestReader(viewer, 0, 5_000, second -> (second / 30 % 2 == 0 ? 3 : 14) * MBIT);

    cluster.runFor(143_000);

    assertThat(reader.stallMs).isZero();
    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.sentExchanges.getLast().demand().slotCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_250, 2_500})
  void fastReaderLeavesThePeerOnlyToProbeItsDownlink(int downlinkBytesPerMs) {
    viewer.downlinkBytesPerMs = downlinkBytesPerMs;
    server.uploadBytesPerMs = 20_000;
    cluster.addSeeder(TITLE, 1).uploadBytesPerMs = 20_000;
    new TestReader(viewer, 0, 3_600_000, _ -> 4 * MBIT);

    cluster.runFor(120_000);

    assertThat(viewer.acceptedTransfers)
        .filteredOn(transfer -> transfer.getSource().isServer())
        .hasSizeLessThan(viewer.acceptedTransfers.size() / 6);
    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.getReportedFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void readersAtSeveralOffsetsDiscardNothing(int readerCount) {
    viewer.inventory.setCapacity(40);
    cluster.addSeeder(TITLE, 8);
    List<TestReader> readers =
        IntStream.range(0, readerCount)
            .mapToObj(i -> new TestReader(viewer, 100 * i * PIECE_BYTES, 5_000, _ -> 4 * MBIT))
            .toList();

    cluster.runFor(100_000);

    assertThat(readers).allMatch(reader -> reader.getSecond() > 90 && reader.stallMs < 1_500);
    assertThat(viewer.acceptedTransfers).noneMatch(transfer -> transfer.getSource().isServer());
    assertNoBytesAreDiscarded();
  }

  @Test
  void audioAndVideoKeepTheirPeerAcrossASwitchOfRendition() {
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    peer.inventory.removePiece(TITLE.id(), 599);
    peer.inventory.removePiece(TITLE.id(), 899);
    viewer.followReaders(TITLE, TRACKS);
    var video = new TestReader(viewer, 0, 6_000, _ -> 4 * MBIT);
    var audio = new TestReader(viewer, 900 * PIECE_BYTES, 6_000, _ -> 40_000);
    cluster.runFor(70_000);

    video.stop();
    int videoEndPiece = viewer.inventory.findNextAbsent(TITLE.id(), 0);
    var lowVideo = new TestReader(viewer, 609 * PIECE_BYTES, 6_000, _ -> 2 * MBIT);
    cluster.runFor(2_500);
    assertThat(lowVideo.getSecond()).isPositive();
    cluster.runFor(100_000);

    assertThat(List.of(video, audio, lowVideo)).allMatch(reader -> reader.stallMs == 0);
    assertAssignedSource(viewer.acceptedTransfers, peer);
    assertThat(viewer.inventory.findNextAbsent(TITLE.id(), 0))
        .isLessThanOrEqualTo(videoEndPiece + 1);
    assertThat(viewer.inventory.findNextAbsent(TITLE.id(), 900)).isEqualTo(904);
    assertThat(viewer.latePieceCount).isZero();
    assertNoBytesAreDiscarded();
  }

  @Test
  void prefetchingEndsWithTheTrack() {
    viewer.followReaders(TITLE, TRACKS);
    readSequentially(598);

    cluster.runFor(60_000);

    assertThat(viewer.startedTransfers).extracting(Transfer::getPiece).containsExactly(598, 599);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomReadsAreAllServedAndFetchingThenEnds(int seed) {
    var random = new Random(seed);
    viewer.followReaders(TITLE, TRACKS);
    viewer.inventory.setCapacity(1 << random.nextInt(7));
    viewer.downlinkBytesPerMs = 300 << random.nextInt(6);
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    long[] positions = random.longs(4, 0, 980 * PIECE_BYTES).toArray();
    Set<Integer> awaitedPieces = new HashSet<>();
    for (int step = 0; step < 150; step++) {
      int reader = random.nextInt(positions.length);
      int piece = (int) (positions[reader] / PIECE_BYTES);
      switch (random.nextInt(12)) {
        case 0 -> peer.uploadBytesPerMs = random.nextInt(3) * 600;
        case 1 -> peer.isCorrupt = random.nextInt(4) == 0;
        case 2 -> {
          viewer.abandonPiece(piece);
          awaitedPieces.remove(piece);
          positions[reader] = random.nextLong(980 * PIECE_BYTES);
        }
        default -> {
          if (!awaitedPieces.contains(piece)) {
            positions[reader] =
                (positions[reader] + random.nextLong(PIECE_BYTES)) % TITLE.byteCount();
            int nextPiece = (int) (positions[reader] / PIECE_BYTES);
            if (!viewer.containsPiece(TITLE.id(), nextPiece)) {
              awaitedPieces.add(nextPiece);
            }
            viewer.readAt(positions[reader]);
          }
        }
      }
      runAndServeReads(random.nextInt(1_500), awaitedPieces);
    }

    runAndServeReads(60_000, awaitedPieces);
    assertThat(awaitedPieces).isEmpty();
    cluster.runFor(400_000);
    viewer.startedTransfers.clear();
    cluster.runFor(30_000);
    assertThat(viewer.startedTransfers).isEmpty();
    assertThat(cluster.countLeases()).isZero();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("reader.seeds", 30));
  }

  private void runAndServeReads(int durationMs, Set<Integer> awaitedPieces) {
    viewer.acceptedTransfers.clear();
    cluster.runFor(durationMs);
    viewer.acceptedTransfers.forEach(transfer -> awaitedPieces.remove(transfer.getPiece()));
  }

  /** Reads enough of {@code piece} to start prefetching. */
  private void readSequentially(int piece) {
    viewer.readAt(piece * PIECE_BYTES);
    cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), piece));
    viewer.readAt(piece * PIECE_BYTES + 100_000);
  }

  private List<Long> listLeaseIds() {
    return viewer.acceptedTransfers.stream()
        .map(transfer -> requireNonNull(transfer.getTicket()).leaseId())
        .distinct()
        .toList();
  }

  private void assertNoBytesAreDiscarded() {
    assertThat(viewer.startedTransfers)
        .allMatch(transfer -> viewer.countReceivedBytes(transfer.getPiece()) <= PIECE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000, 8_000, 20_000})
  void fastFirstPieceDoesNotHideTheGainOfASecondPeer(int serverBytesPerMs) {
    server.uploadBytesPerMs = serverBytesPerMs;
    IntStream.range(0, 3).forEach(_ -> cluster.addSeeder(TITLE, 1).uploadBytesPerMs = 1_125);
    viewer.agent.setStartDirect(true);
    var reader = new TestReader(viewer, 0, 5_000, second -> (second < 20 ? 3 : 14) * MBIT);

    cluster.runFor(50_000);

    assertThat(reader.stallMs).isZero();
  }
}
