package com.sowatch.lab.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.workload.Session;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Every viewer must play pieces 0 to 9, of 1 MB each, in 44 s. Only ISP 0 has a server. */
class DeliveryCostBoundTest {
  private static final int PIECE_BYTES = 1_000_000;
  private static final long END_MS = 44_000;
  private static final Title TITLE = new Title(0, 100L * PIECE_BYTES, PIECE_BYTES, 4_000);

  private final DemandLog log = new DemandLog();
  private final List<RouterKind> routers = new ArrayList<>();
  private final Set<List<Long>> failedPairs = new HashSet<>();

  @Test
  void pieceEntersEachIspOnce() {
    addViewer(0, 100, 0);
    addViewer(0, 100, 0);
    addViewer(1, 100, 0);

    assertThat(computePieceCount()).isEqualTo(20);
  }

  @Test
  void firstCopyFromAServerInAnotherIspCostsTwice() {
    addViewer(1, 100, 0);
    addViewer(2, 100, 0);

    assertThat(computePieceCount()).isEqualTo(30);
  }

  @Test
  void uploadersCacheServesItsIspAndReplacesTheServer() {
    addViewer(1, 100, 4);
    addViewer(1, 100, 0);
    addViewer(2, 100, 0);

    assertThat(computePieceCount()).isEqualTo(6 + 10 + 6);
  }

  @Test
  void cacheWithoutUplinkServesOnlyItsOwner() {
    addViewer(0, 0, 10);
    assertThat(computePieceCount()).isZero();

    addViewer(0, 100, 0);
    assertThat(computePieceCount()).isEqualTo(10);
  }

  @Test
  void bytesBeyondTheUplinksComeFromOutside() {
    addViewer(0, 2, 10);
    addViewer(0, 0, 0);
    addViewer(0, 0, 0);

    assertThat(computePieceCount()).isEqualTo(20 - 11);
  }

  @Test
  void cacheServesOnlyThePiecesThatAreDueAfterItsArrival() {
    addViewer(0, 0, 0);
    addViewer(0, RouterKind.OPEN, 100, 10, 21_000);

    // Piece 3 is due by 20 s, and piece 4 by 24 s.
    assertThat(computePieceCount()).isEqualTo(4);
  }

  @Test
  void viewersWithoutUplinksEachPayUnlessAPeerCopies() {
    addViewer(0, 0, 0);
    addViewer(0, 0, 0);
    addIdleUploader();

    assertThat(computeBound()).isEqualTo(createBound(10, 20));
  }

  @Test
  void dependentMappingNeedsAnOpenViewerOfTheTitle() {
    addViewer(0, RouterKind.INDEPENDENT_MAPPING, 100, 10, 0);
    addViewer(0, RouterKind.INDEPENDENT_MAPPING, 0, 0, 0);
    addViewer(0, RouterKind.DEPENDENT_MAPPING, 0, 0, 0);
    assertThat(computeBound()).isEqualTo(createBound(0, 10));

    addViewer(0, RouterKind.OPEN, 100, 0, 0);
    assertThat(computeBound()).isEqualTo(createBound(0, 0));
  }

  @Test
  void peerWithUdpBlockedSuppliesNothing() {
    addViewer(0, RouterKind.UDP_BLOCKED, 100, 10, 0);
    addViewer(0, 100, 0);

    assertThat(computeBound()).isEqualTo(createBound(10, 10));
  }

  @Test
  void failedPairNeedsAnotherViewerBetweenItsEnds() {
    addViewer(0, 100, 10);
    addViewer(0, 100, 0);
    failedPairs.add(List.of(0L, 1L));
    assertThat(computeBound()).isEqualTo(createBound(0, 10));

    addViewer(0, 100, 0);
    assertThat(computeBound()).isEqualTo(createBound(0, 0));
  }

  @Test
  void viewerThatReachesNoPeerPaysTwiceForAServerInAnotherIsp() {
    addViewer(1, RouterKind.INDEPENDENT_MAPPING, 100, 10, 0);
    addViewer(1, RouterKind.UDP_BLOCKED, 0, 0, 0);

    assertThat(computeBound()).isEqualTo(createBound(0, 20));
  }

  /** Returns the id of the router's viewer. */
  private long addRouter(RouterKind router) {
    routers.add(router);
    return routers.size() - 1L;
  }

  private boolean canConnect(long sourceId, long viewerId) {
    return routers.get((int) sourceId).canServe(routers.get((int) viewerId))
        && !failedPairs.contains(List.of(sourceId, viewerId));
  }

  private void addIdleUploader() {
    log.addViewer(
        new DemandLog.Presence(0, 0, RouterKind.OPEN, addRouter(RouterKind.OPEN), 100, List.of()),
        new Session(List.of(), END_MS, true),
        END_MS);
  }

  private void addViewer(int isp, double uplinkMbit, int cachedCount) {
    addViewer(isp, RouterKind.OPEN, uplinkMbit, cachedCount, 0);
  }

  private void addViewer(
      int isp, RouterKind router, double uplinkMbit, int cachedCount, long startMs) {
    List<Session.Run> cache =
        cachedCount == 0 ? List.of() : List.of(new Session.Run(0, 0, cachedCount));
    log.addViewer(
        new DemandLog.Presence(startMs, isp, router, addRouter(router), uplinkMbit, cache),
        new Session(List.of(new Session.Step(0, TITLE, 0)), END_MS, true),
        END_MS);
  }

  private double computePieceCount() {
    return computeBound().withCopies() / PIECE_BYTES;
  }

  private DeliveryCostBound computeBound() {
    return DeliveryCostBound.computeBound(
        List.of(log), _ -> TITLE, (_, isp) -> isp == 0, this::canConnect);
  }

  private static DeliveryCostBound createBound(double withCopies, double withoutCopies) {
    return new DeliveryCostBound(withCopies * PIECE_BYTES, withoutCopies * PIECE_BYTES);
  }
}
