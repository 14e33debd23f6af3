package com.sowatch.client.logic;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Track;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every read of a title with block hashes is served, whatever the other reads do. */
class ReadFairnessTest extends ClusterFixture {
  private static final Track HIGH = new Track(0, 500, 8_000);
  private static final Track LOW = new Track(500, 1_000, 20_000);

  ReadFairnessTest() {
    viewer.agent.setStartDirect(true);
    viewer.blocks.hasHashes = true;
  }

  @Test
  void prefetchedRenditionIsServedBesideReadsOnDemand() {
    cluster.addSeeder(TITLE, 2);
    viewer.followReaders(TITLE, List.of(HIGH, LOW));
    var player = new SegmentReader(viewer, TITLE, HIGH, 0, 20);
    cluster.runFor(70_000);
    assertThat(player.isFinished()).isTrue();
    viewer.downlinkBytesPerMs = 1_000;
    int piece =
        IntStream.range(10, 40)
            .filter(index -> !viewer.containsPiece(TITLE.id(), index))
            .findFirst()
            .orElseThrow();
    IntStream.range(10, piece).forEach(held -> viewer.readAt(getPosition(held)));
    IntStream.range(0, 6).forEach(index -> awaitPiece(LOW.firstPiece() + 10 * index));
    cluster.runFor(100);

    awaitPiece(piece);
    cluster.runFor(2_500);

    assertThat(hasFirstBlock(piece)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 16, 24})
  void readsOnASlowLinkDoNotWaitForWholePieces(int readerCount) {
    viewer.downlinkBytesPerMs = 125;
    readPieces(TITLE, 1);

    IntStream.rangeClosed(1, readerCount).forEach(index -> awaitPiece(10 * index));
    cluster.runFor(readerCount == 2 ? 3_000 : 15_000);

    assertThat(IntStream.rangeClosed(1, readerCount)).allMatch(index -> hasFirstBlock(10 * index));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000})
  void repeatedReadsLeaveASilentServer(int timeoutMs) {
    cluster.addServer(4);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.restart();
    viewer.agent.setStartDirect(true);
    viewer.followReaders(TITLE, List.of(HIGH, LOW));
    server.isCrashed = true;

    for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs += timeoutMs) {
      viewer.agent.awaitBytes(0, 10 * BLOCK_BYTES, cluster.nowMs);
      viewer.poll();
      cluster.runFor(timeoutMs);
      viewer.abandonPiece(0);
    }

    assertThat(hasFirstBlock(0)).isTrue();
  }

  @Test
  void abandonedReadOfASilentServerEnds() {
    viewer.followReaders(TITLE, List.of(HIGH, LOW));
    server.isCrashed = true;
    awaitPiece(0);

    viewer.abandonPiece(0);
    cluster.runFor(2_500);

    assertThat(viewer.countOpenTransfers()).isZero();
    assertThat(viewer.agent.hasJob(0)).isFalse();
  }

  @Test
  void segmentsLeaveAServerThatIsSlowerThanTheRendition() {
    server.uploadBytesPerMs = 70;
    cluster.addServer(4);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    viewer.restart();
    viewer.agent.setStartDirect(true);
    viewer.followReaders(TITLE, List.of(HIGH, LOW));

    // A second of the rendition is 100 kB, so each read is on time and playback falls behind.
    long startMs = cluster.nowMs;
    for (int index = 0; index < 20; index++) {
      long position = getPosition(LOW.firstPiece()) + index * 200_000L;
      int piece = (int) (position / TITLE.pieceBytes());
      viewer.agent.awaitBytes(position, position + 200_000, cluster.nowMs);
      viewer.poll();
      cluster.runUntil(() -> !viewer.agent.isAwaited(piece));
    }

    assertThat(cluster.nowMs - startMs).isLessThan(20_000);
  }

  private static long getPosition(int piece) {
    return (long) piece * TITLE.pieceBytes();
  }

  private void awaitPiece(int piece) {
    viewer.agent.awaitBytes(getPosition(piece), getPosition(piece + 1), cluster.nowMs);
    viewer.poll();
  }

  private boolean hasFirstBlock(int piece) {
    return viewer.containsPiece(TITLE.id(), piece) || viewer.blocks.findMissingBlock(piece, 0) > 0;
  }
}
