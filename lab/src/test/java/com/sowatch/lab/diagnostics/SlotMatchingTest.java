package com.sowatch.lab.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class SlotMatchingTest {
  private record Demand(int titleId, int piece, RouterKind router) {}

  private record Slot(PieceInventory inventory, RouterKind router) {
    boolean canServe(Demand demand) {
      return router.canServe(demand.router())
          && inventory.containsPiece(demand.titleId(), demand.piece());
    }
  }

  @Test
  void matchesAsManyAsExplicitBipartiteMatchings() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      var snapshot = new SupplySnapshot(true);
      List<Demand> demands = new ArrayList<>();
      List<Slot> slots = new ArrayList<>();
      int viewerCount = random.nextInt(1, 60);
      for (int viewer = 0; viewer < viewerCount; viewer++) {
        var inventory = new PieceInventory(100);
        for (int range = random.nextInt(4); range > 0; range--) {
          int start = random.nextInt(30);
          inventory.addPieces(random.nextInt(2), start, start + random.nextInt(1, 6));
        }
        var title = new Title(random.nextInt(2), 100, 1, 4_000);
        int piece = inventory.getReportedPieces(title.id()).findNextAbsent(random.nextInt(30));
        int slotCount = random.nextInt(3);
        RouterKind router = RouterKind.values()[random.nextInt(1 + seed % 5)];
        var demand = new Demand(title.id(), piece, router);
        snapshot.addViewer(title, piece, inventory, router, slotCount);
        demands.add(demand);
        for (int slot = 0; slot < slotCount; slot++) {
          slots.add(new Slot(inventory, router));
        }
      }

      long withoutPeerCount = countUnmatched(demands, slots, Slot::canServe);

      assertThat(SlotMatching.computeUnmatchedShare(List.of(snapshot)))
          .as("seed %d", seed)
          .isEqualTo((double) withoutPeerCount / viewerCount);
    }
  }

  private static long countUnmatched(
      List<Demand> demands, List<Slot> slots, BiPredicate<Slot, Demand> canServe) {
    Demand[] owners = new Demand[slots.size()];
    return demands.stream()
        .filter(demand -> !assignSlot(demand, slots, canServe, owners, new boolean[slots.size()]))
        .count();
  }

  /** Kuhn's algorithm. */
  private static boolean assignSlot(
      Demand demand,
      List<Slot> slots,
      BiPredicate<Slot, Demand> canServe,
      Demand[] owners,
      boolean[] isVisited) {
    for (int slot = 0; slot < slots.size(); slot++) {
      if (!isVisited[slot] && canServe.test(slots.get(slot), demand)) {
        isVisited[slot] = true;
        if (owners[slot] == null || assignSlot(owners[slot], slots, canServe, owners, isVisited)) {
          owners[slot] = demand;
          return true;
        }
      }
    }
    return false;
  }
}
