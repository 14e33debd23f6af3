package com.sowatch.client.logic;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Track;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Players of segments, on a title with block hashes. */
class BlockFetchTest extends ClusterFixture {
  private static final Track HIGH = new Track(0, 600, 4_100);
  private static final Track LOW = new Track(600, 900, 40_000);
  private static final Track AUDIO = new Track(900, 1_000, 125_000);
  private static final List<Track> TRACKS = List.of(HIGH, LOW, AUDIO);

  BlockFetchTest() {
    cluster.isStartDirect = true;
    openTracks(viewer);
  }

  @Test
  void slowLinkCarriesOnlyWhatThePlayerReads() {
    viewer.downlinkBytesPerMs = 150;

    List<SegmentReader> readers = playTracks(viewer, LOW, 25, 30);

    // The first video segment shares the link with three of audio. One piece would take 13 s.
    assertThat(readers)
        .allSatisfy(reader -> assertThat(reader.startDelayMs).isLessThan(3_000))
        .allMatch(reader -> reader.stallMs == 0);
    assertThat(countReceivedBytes(viewer)).isLessThan(countReadBytes(readers) + 4 * BLOCK_BYTES);
    assertThat(viewer.getReportedFailures()).isEmpty();
  }

  @Test
  void webPlayersFirstSegmentFetchesItsPartsOfTwoPiecesAtOnce() {
    viewer.agent.awaitSegmentBytes(
        0, TITLE.pieceBytes() + 3L * BLOCK_BYTES, false, false, cluster.nowMs);
    viewer.poll();
    cluster.runFor(50);
    viewer.agent.recordRead(8L * BLOCK_BYTES, cluster.nowMs);
    viewer.poll();

    assertThat(viewer.containsPiece(TITLE.id(), 0)).isFalse();
    assertThat(viewer.startedTransfers)
        .allMatch(Transfer::isDirect)
        .extracting(Transfer::getLength)
        .containsExactly(TITLE.pieceBytes(), 3 * BLOCK_BYTES);
  }

  @Test
  void probedRenditionsFetchOnlyTheirSegmentsAlsoFromAPeer() {
    cluster.addSeeder(TITLE, 2);

    List<SegmentReader> readers =
        TRACKS.stream().map(track -> new SegmentReader(viewer, TITLE, track, 0, 2)).toList();
    cluster.runFor(60_000);

    assertThat(readers).allMatch(SegmentReader::isFinished);
    assertThat(countReceivedBytes(viewer)).isLessThan(countReadBytes(readers) + 3 * BLOCK_BYTES);
  }

  @Test
  void chosenRenditionIsPrefetchedFromAPeerInWholePieces() {
    TestViewer peer = cluster.addSeeder(TITLE, 2);

    List<SegmentReader> readers = playTracks(viewer, HIGH, 7, 60);

    assertThat(readers).allMatch(reader -> reader.stallMs == 0);
    assertThat(countReceivedBytes(viewer, server)).isLessThan(2_200_000);
    assertThat(viewer.startedTransfers)
        .filteredOn(transfer -> transfer.getPiece() > 12 && transfer.getPiece() < HIGH.endPiece())
        .hasSizeGreaterThan(50)
        .allMatch(transfer -> transfer.getLength() == TITLE.pieceBytes())
        .allMatch(transfer -> transfer.getSource().getSourceId() == peer.getPeerId());
  }

  @Test
  void slowLinkReadsOnDemandFromAPeer() {
    cluster.addSeeder(TITLE, 2);
    viewer.downlinkBytesPerMs = 150;

    List<SegmentReader> readers = playTracks(viewer, LOW, 0, 60);

    assertThat(readers).allMatch(reader -> reader.stallMs == 0);
    assertThat(countReceivedBytes(viewer)).isLessThan(countReadBytes(readers) + 4 * BLOCK_BYTES);
    assertThat(countReceivedBytes(viewer, server)).isLessThan(countReadBytes(readers) / 10);
  }

  @Test
  void uploaderCompletesItsPartialPiecesWithinItsBudgetAndSuppliesAFollower() {
    TestViewer uploader = cluster.addViewer(2);
    openTracks(uploader);
    var video = new SegmentReader(uploader, TITLE, HIGH, 30, 90);
    var audio = new SegmentReader(uploader, TITLE, AUDIO, 30, 90);
    cluster.runFor(200_000);
    assertThat(countReceivedBytes(uploader))
        .isLessThan(countReadBytes(List.of(video, audio)) * 11 / 10);
    assertThat(uploader.containsPiece(TITLE.id(), 29)).isTrue();

    List<SegmentReader> readers = playTracks(viewer, HIGH, 30, 40);

    assertThat(countReceivedBytes(viewer, server)).isLessThan(countReadBytes(readers) / 15);
  }

  @Test
  void corruptBlockIdentifiesItsPeerBeforeThePieceIsComplete() {
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    peer.isCorrupt = true;

    playTracks(viewer, LOW, 0, 5);

    assertThat(viewer.getReportedFailures())
        .containsExactly(new SourceFailure(peer.getPeerId(), FailureKind.CORRUPT));
    assertThat(viewer.acceptedTransfers).allMatch(transfer -> transfer.getSource().isServer());
  }

  @Test
  void seekInAFileStartsAtItsBlockAndCompletesThePieceLater() {
    openTitle(TITLE);

    viewer.readAt(5L * TITLE.pieceBytes() + 100 * BLOCK_BYTES + 1);
    cluster.runFor(30_000);

    assertThat(viewer.startedTransfers)
        .filteredOn(transfer -> transfer.getPiece() == 5)
        .extracting(Transfer::getOffset)
        .containsExactly(100 * BLOCK_BYTES, 0);
    assertThat(viewer.countReceivedBytes(5)).isEqualTo(TITLE.pieceBytes());
    assertThat(viewer.containsPiece(TITLE.id(), 5)).isTrue();
  }

  @Test
  void slowFirstSegmentKeepsItsServer() {
    viewer.downlinkBytesPerMs = 150;

    var reader = new SegmentReader(viewer, TITLE, HIGH, 0, 1);
    cluster.runUntil(reader::isFinished);

    assertThat(viewer.getReceivedBytes(viewer.startedTransfers.get(0))).isGreaterThan(1_900_000);
  }

  @Test
  void readerAheadOfASlowTransferKeepsTheComparisonThatSuppliesIt() {
    server.uploadBytesPerMs = 125;
    cluster.addServer(4).uploadBytesPerMs = 125;
    TestServer fastServer = cluster.addServer(4);
    fastServer.uploadBytesPerMs = 4_000;
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.restart();
    openTracks(viewer);

    for (int step = 0; step < 2_000 && !viewer.containsPiece(TITLE.id(), 0); step++) {
      viewer.agent.awaitBytes(viewer.blocks.findMissingBlock(0, 0), 2_000_000, cluster.nowMs);
      viewer.poll();
      cluster.runFor(10);
    }

    assertThat(viewer.startedTransfers)
        .filteredOn(transfer ->
            transfer.getPiece() == 0
                && transfer.getSource().getSourceId() == fastServer.getPeerId())
        .singleElement()
        .isIn(viewer.acceptedTransfers);
  }

  @Test
  void segmentAfterASeekPrecedesOneThatFillsTheBuffer() {
    viewer.downlinkBytesPerMs = 150;
    playTracks(viewer, LOW, 0, 3);

    var audio = new SegmentReader(viewer, TITLE, AUDIO, 20, 1);
    var video = new SegmentReader(viewer, TITLE, LOW, 3, 1);
    cluster.runUntil(video::isFinished);

    // Sharing the link equally, 80 kB would take over a second.
    assertThat(audio.startDelayMs).isLessThan(700);
  }

  @Test
  void segmentAfterASeekGoesFirstAlthoughItsIndexPageComesLater() {
    viewer.downlinkBytesPerMs = 150;
    playTracks(viewer, LOW, 0, 3);

    viewer.blocks.isLocatingFile = true;
    var video = new SegmentReader(viewer, TITLE, LOW, 3, 1);
    cluster.runFor(80);
    viewer.blocks.isLocatingFile = false;
    var audio = new SegmentReader(viewer, TITLE, AUDIO, 20, 1);
    cluster.runUntil(video::isFinished);

    assertThat(audio.startDelayMs).isLessThan(700);
  }

  @Test
  void segmentThatHasYieldedAfterASeekPrecedesLaterOnes() {
    viewer.downlinkBytesPerMs = 150;
    playTracks(viewer, LOW, 0, 3);

    new SegmentReader(viewer, TITLE, LOW, 40, 2);
    cluster.runFor(1_000);
    var audio = new SegmentReader(viewer, TITLE, AUDIO, 3, 1);
    cluster.runUntil(audio::isFinished);

    // It waits for the first video segment's last 0.5 s, and does not share with the second.
    assertThat(audio.startDelayMs).isLessThan(1_150);
  }

  @Test
  void probeOfAThirdTrackFetchesLittleMoreThanItReads() {
    new SegmentReader(viewer, TITLE, AUDIO, 0, 1);
    new SegmentReader(viewer, TITLE, LOW, 0, 1);

    viewer.agent.awaitBytes(0, 3_000_000, cluster.nowMs);
    viewer.poll();
    cluster.runFor(5_000);

    assertThat(viewer.countReceivedBytes(0)).isPositive().isLessThan(100_000);
    assertThat(viewer.countReceivedBytes(1)).isZero();
  }

  @Test
  void seekAfterAProbeOfFourTracksIsAProbeToo() {
    List<Track> tracks = List.of(new Track(0, 300, 4_100), new Track(300, 600, 8_000), LOW, AUDIO);
    viewer.followReaders(TITLE, tracks);
    List<SegmentReader> readers =
        tracks.stream().map(track -> new SegmentReader(viewer, TITLE, track, 0, 1)).toList();
    cluster.runUntil(() -> readers.stream().allMatch(SegmentReader::isFinished));

    viewer.agent.awaitBytes(100_000_000, 102_000_000, cluster.nowMs);
    viewer.poll();
    cluster.runFor(5_000);

    assertThat(viewer.countReceivedBytes(50)).isPositive().isLessThan(100_000);
  }

  @Test
  void requestThatOvertakesAnAbortIsNoProbeAfterwards() {
    viewer.agent.awaitBytes(1_200_000_000, 1_200_200_000, cluster.nowMs);
    new SegmentReader(viewer, TITLE, AUDIO, 0, 1);
    var video = new SegmentReader(viewer, TITLE, HIGH, 0, 1);

    viewer.agent.abandonPiece(LOW.firstPiece(), cluster.nowMs);
    cluster.runUntil(video::isFinished);

    assertThat(viewer.startedTransfers).filteredOn(each -> each.getPiece() == 0).hasSize(2);
  }

  @Test
  void segmentInTwoPiecesIsFetchedInParallel() {
    new SegmentReader(viewer, TITLE, HIGH, 1, 1);

    assertThat(viewer.startedTransfers).extracting(Transfer::getPiece).containsExactly(0, 1);
  }

  @Test
  void partialTransferBecomesAWholePieceIfItsHashesDoNotCome() {
    var reader = new SegmentReader(viewer, TITLE, LOW, 3, 1);

    viewer.blocks.hasHashes = false;
    viewer.poll();
    cluster.runUntil(reader::isFinished);

    assertThat(viewer.containsPiece(TITLE.id(), LOW.firstPiece())).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomSegmentsAreAllServedAndFetchingThenEnds(int seed) {
    var random = new Random(seed);
    TestViewer peer = cluster.addSeeder(TITLE, 2);
    viewer.downlinkBytesPerMs = 300 << random.nextInt(6);
    for (int step = 0; step < 12; step++) {
      List<SegmentReader> readers =
          TRACKS.stream()
              .map(track ->
                  new SegmentReader(
                      viewer, TITLE, track, random.nextInt(60), 1 + random.nextInt(5)))
              .toList();
      cluster.runFor(random.nextInt(3_000));
      peer.uploadBytesPerMs = random.nextInt(3) * 600;
      peer.isCorrupt = random.nextInt(4) == 0;
      viewer.blocks.hasHashes = random.nextInt(5) > 0;
      viewer.poll();
      cluster.runUntil(() -> readers.stream().allMatch(SegmentReader::isFinished));
    }

    cluster.runFor(300_000);
    int transferCount = viewer.startedTransfers.size();
    cluster.runFor(60_000);

    assertThat(viewer.startedTransfers.subList(transferCount, viewer.startedTransfers.size()))
        .extracting(Transfer::getPiece)
        .isEmpty();
    assertThat(viewer.countOpenTransfers()).isZero();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  private static void openTracks(TestViewer player) {
    player.agent.setStartDirect(true);
    player.blocks.hasHashes = true;
    player.followReaders(TITLE, TRACKS);
  }

  private List<SegmentReader> playTracks(
      TestViewer player, Track video, int firstSegment, int segmentCount) {
    List<SegmentReader> readers =
        List.of(
            new SegmentReader(player, TITLE, video, firstSegment, segmentCount),
            new SegmentReader(player, TITLE, AUDIO, firstSegment, segmentCount));
    cluster.runFor(4_000L * segmentCount);
    assertThat(readers).allMatch(SegmentReader::isFinished);
    return readers;
  }

  private static long countReadBytes(List<SegmentReader> readers) {
    return readers.stream().mapToLong(reader -> reader.readBytes).sum();
  }

  private static long countReceivedBytes(TestViewer player) {
    return player.startedTransfers.stream().mapToLong(player::getReceivedBytes).sum();
  }

  private static long countReceivedBytes(TestViewer player, TestNode source) {
    return player.startedTransfers.stream()
        .filter(transfer -> transfer.getSource().getSourceId() == source.getPeerId())
        .mapToLong(player::getReceivedBytes)
        .sum();
  }
}
