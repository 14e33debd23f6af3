package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyTest {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private final TestCluster cluster = new TestCluster(2, 1);
  private final TestServer server = cluster.addServer(200);
  private final Title watched = findTitle(0, 0);
  private final Title rare = findTitle(1, 0);

  /** Its viewers give the rare title's shard a budget. */
  private final Title popular = findTitle(1, 1);

  @Test
  void peerCopiesRareTitleAndServesItAfterTheHolderHasLeft() {
    TestViewer holder = startSwarms(100);
    TestViewer copier = addCopier(UNLIMITED);

    cluster.runFor(1_500_000);

    assertThat(copier.inventory.getReportedPieces(rare.id()).findNextAbsent(0)).isEqualTo(64);
    assertThat(listCopies(copier))
        .noneMatch(transfer -> transfer.getSource().getSourceId() == server.getPeerId());
    holder.leave();
    TestViewer viewer = cluster.addViewer(0);
    viewer.play(rare, 0);
    viewer.fetchPieces(8);
    ClusterFixture.assertAssignedSource(viewer.fetchPieces(5), copier);
  }

  @Test
  void nothingIsCopiedUnlessTheOperatorAllowsIt() {
    startSwarms(0);
    TestViewer copier = addCopier(UNLIMITED);

    cluster.runFor(1_500_000);

    assertThat(copier.sentExchanges).anyMatch(exchange -> exchange.isCopier());
    assertThat(listCopies(copier)).isEmpty();
  }

  @Test
  void nothingIsAskedUnlessTheDeviceAllowsIt() {
    startSwarms(100);
    TestViewer peer = addCopier(0);

    cluster.runFor(1_500_000);

    assertThat(peer.sentExchanges).noneMatch(exchange -> exchange.isCopier());
  }

  @Test
  void nothingIsCopiedWithoutGrant() {
    startSwarms(100);
    TestViewer copier = addCopier(UNLIMITED);
    copier.isCopyGranted = false;

    cluster.runFor(1_500_000);

    assertThat(copier.copyGrantRequestCount).isPositive();
    assertThat(copier.sentExchanges)
        .noneMatch(exchange -> exchange.isCopier() && exchange.demand() != null);
  }

  @Test
  void copiesStayWithinTheDevicesBudget() {
    startSwarms(100);
    TestViewer copier = addCopier(80L * Title.DEFAULT_PIECE_BYTES);

    cluster.runFor(1_800_000);

    assertThat(listCopies(copier)).hasSizeBetween(16, 40);
  }

  @Test
  void copiesStayWithinTheOperatorsBudget() {
    startSwarms(2);
    TestViewer copier = addCopier(UNLIMITED);

    cluster.runFor(1_500_000);

    // Two viewers fetch 760 pieces. A lease that is running can exceed the budget by a few.
    assertThat(listCopies(copier)).hasSizeBetween(1, 760 * 2 / 100 + 4);
  }

  @Test
  void copiesMakeNoPieceLate() {
    startSwarms(100);
    TestViewer copier = addCopier(UNLIMITED);
    copier.downlinkBytesPerMs = 750;
    cluster.runFor(1_500_000);
    assertThat(copier.latePieceCount).isZero();
  }

  @Test
  void noPieceIsLateWithoutCopiesJustBelowTheSlotRate() {
    startSwarms(100);
    TestViewer viewer = addCopier(0);
    viewer.downlinkBytesPerMs = 900;
    cluster.runFor(1_500_000);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void changeOfTitleEndsTheCopy() {
    startSwarms(100);
    TestViewer copier = addCopier(UNLIMITED);
    for (int i = 0; i < 1_500 && listCopies(copier).size() < 3; i++) {
      cluster.runFor(1_000);
    }
    int copyCount = listCopies(copier).size();

    copier.play(rare, 500);
    cluster.runFor(25_000);

    assertThat(copyCount).isPositive();
    assertThat(listCopies(copier)).hasSize(copyCount);
    assertThat(copier.inventory.containsPiece(rare.id(), 504)).isTrue();
  }

  /** Returns the only holder of the rare title. */
  private TestViewer startSwarms(int budgetPercent) {
    cluster.setPolicy(ShardPolicy.DEFAULT.withCopyBudgetPercent(budgetPercent));
    IntStream.range(0, 2).forEach(_ -> cluster.addViewer(0).play(popular, 0));
    TestViewer holder = cluster.addViewer(4);
    holder.inventory.addPieces(rare.id(), 0, 64);
    holder.inventory.addPieces(watched.id(), 0, watched.getPieceCount());
    holder.play(watched, 0);
    cluster.runFor(20_000);
    return holder;
  }

  private TestViewer addCopier(long bytesPerHour) {
    TestViewer copier = cluster.addViewer(2, bytesPerHour);
    copier.play(watched, 0);
    return copier;
  }

  private static List<Transfer> listCopies(TestViewer viewer) {
    return viewer.startedTransfers.stream().filter(Transfer::isCopy).toList();
  }

  private Title findTitle(int shardId, int skippedCount) {
    int titleId =
        IntStream.range(0, 100)
            .filter(id -> cluster.directory.findShard(id, 0) == shardId)
            .skip(skippedCount)
            .findFirst()
            .orElseThrow();
    return ClusterFixture.createTitle(titleId, 4_000);
  }
}
