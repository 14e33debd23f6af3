package com.sowatch.lab.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlotMatchingTest {
  private record Demand(int titleId, int piece) {}

  @Test
  void matchesAsManyAsAnExplicitBipartiteMatching() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      var snapshot = new SupplySnapshot(true);
      List<Demand> demands = new ArrayList<>();
      List<PieceInventory> slots = new ArrayList<>();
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
        snapshot.addViewer(title, piece, inventory, slotCount);
        demands.add(new Demand(title.id(), piece));
        for (int slot = 0; slot < slotCount; slot++) {
          slots.add(inventory);
        }
      }

      Demand[] owners = new Demand[slots.size()];
      long unmatchedCount =
          demands.stream()
              .filter(demand -> !assignSlot(demand, slots, owners, new boolean[slots.size()]))
              .count();

      assertThat(SlotMatching.computeUnmatchedShare(List.of(snapshot)))
          .as("seed %d, matching %s", seed, Arrays.toString(owners))
          .isEqualTo((double) unmatchedCount / viewerCount);
    }
  }

  /** Kuhn's algorithm. */
  private static boolean assignSlot(
      Demand demand, List<PieceInventory> slots, Demand[] owners, boolean[] isVisited) {
    for (int slot = 0; slot < slots.size(); slot++) {
      if (!isVisited[slot] && slots.get(slot).containsPiece(demand.titleId(), demand.piece())) {
        isVisited[slot] = true;
        if (owners[slot] == null || assignSlot(owners[slot], slots, owners, isVisited)) {
          owners[slot] = demand;
          return true;
        }
      }
    }
    return false;
  }
}
