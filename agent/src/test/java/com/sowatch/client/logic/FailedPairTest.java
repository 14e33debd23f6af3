package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two viewers between which no path opens go on to another title. */
class FailedPairTest extends ClusterFixture {
  @Test
  void failedPairIsNotAssignedForAnotherTitleOfTheShard() {
    assertThat(countDialsForTwoTitles(true)).isEqualTo(1);
  }

  @Test
  void failedPairIsNotAssignedByAnotherShard() {
    assertThat(countDialsForTwoTitles(false)).isEqualTo(1);
  }

  private int countDialsForTwoTitles(boolean isSameShard) {
    int shardId = cluster.directory.findShard(TITLE.id(), 0);
    Title nextTitle =
        createTitle(
            IntStream.range(2, 100)
                .filter(id -> (cluster.directory.findShard(id, 0) == shardId) == isSameShard)
                .findFirst()
                .orElseThrow(),
            TITLE.pieceDurationMs());
    TestViewer peer = cluster.addSeeder(TITLE, 1);
    viewer.unreachableSourceIds.add(peer.getPeerId());
    viewer.play(TITLE, 0);
    viewer.fetchPieces(10);

    peer.inventory.addPieces(nextTitle.id(), 0, nextTitle.getPieceCount());
    peer.play(nextTitle, 0);
    cluster.runFor(5_000);
    viewer.play(nextTitle, 0);
    viewer.fetchPieces(10);
    return viewer.dialedSourceIds.size();
  }
}
