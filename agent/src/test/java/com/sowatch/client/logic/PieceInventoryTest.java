package com.sowatch.client.logic;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PieceInventoryTest {
  private record Piece(int titleId, int index) {}

  private static final class RecordingListener implements PieceInventory.Listener {
    final Set<Integer> changedTitleIds = new HashSet<>();
    final List<Piece> evictedPieces = new ArrayList<>();

    @Override
    public void onReportedPiecesChanged(int titleId) {
      changedTitleIds.add(titleId);
    }

    @Override
    public void onPieceEvicted(int titleId, int piece) {
      evictedPieces.add(new Piece(titleId, piece));
    }
  }

  @Test
  void stopsReportingPiecesBeforeEvictingThem() {
    PieceInventory inventory = new PieceInventory(20);

    inventory.addPieces(1, 0, 21);

    assertThat(inventory.containsPiece(1, 0)).isFalse();
    assertThat(inventory.containsPiece(1, 1)).isTrue();
    assertThat(inventory.getReportedPieces(1)).isEqualTo(RangeSet.of(4, 21));
  }

  @Test
  void lastPieceCountsWithItsOwnLength() {
    PieceInventory inventory = new PieceInventory(1);
    inventory.setMaxSize(100_000_000, 2_000_000);

    for (int titleId = 0; titleId < 50; titleId++) {
      inventory.setPieceSizes(titleId, 2_000_000, 2_200_000);
      inventory.addPieces(titleId, 0, 2);
    }

    assertThat(inventory.containsPiece(4, 0)).isFalse();
    assertThat(inventory.containsPiece(8, 0)).isTrue();
  }

  @Test
  void piecesBehindAReaderAreEvictedBeforeThoseFarAhead() {
    PieceInventory inventory = new PieceInventory(100);
    inventory.addPieces(1, 70, 150);

    for (int piece = 0; piece < 45; piece++) {
      inventory.pinPieces(1, new int[] {piece}, new int[] {150});
      inventory.addPieces(1, piece, piece + 1);
    }

    assertThat(inventory.findNextAbsent(1, 70)).isEqualTo(150);
    assertThat(inventory.containsPiece(1, 0)).isFalse();
  }

  @Test
  void newestTenthStaysInACacheFullOfPiecesAhead() {
    PieceInventory inventory = new PieceInventory(100);
    inventory.addPieces(1, 200, 300);

    for (int piece = 0; piece < 30; piece++) {
      inventory.pinPieces(1, new int[] {piece}, new int[] {300});
      inventory.addPieces(1, piece, piece + 1);
    }

    assertThat(inventory.getReportedPieces(1).findNextAbsent(20)).isEqualTo(30);
  }

  @Test
  @ExpectedFailure("player-5")
  void cacheFullOfPiecesAheadEvictsNoneOfThem() {
    PieceInventory inventory = new PieceInventory(100);
    inventory.addPieces(1, 200, 295);

    for (int piece = 0; piece < 30; piece++) {
      inventory.pinPieces(1, new int[] {piece}, new int[] {295});
      inventory.addPieces(1, piece, piece + 1);
    }

    assertThat(inventory.findNextAbsent(1, 200)).isEqualTo(295);
  }

  @Test
  void invalidRangeChangesNothing() {
    PieceInventory inventory = new PieceInventory(20);

    assertThatIllegalArgumentException().isThrownBy(() -> inventory.addPieces(1, -1, 5));

    assertThat(inventory.getTitleIds()).isEmpty();
  }

  @Test
  void evictsNewerTitleOfLowerValueExceptForItsRecentPieces() {
    PieceInventory inventory = new PieceInventory(103);
    inventory.addPieces(1, 0, 80);
    inventory.putRetentionValue(new RetentionValue(1, 0, 80, 150));
    inventory.putRetentionValue(new RetentionValue(2, 0, 32, 20));

    addOneByOne(inventory, 2, 0, 300);

    assertThat(inventory.getReportedPieces(1)).isEqualTo(RangeSet.of(0, 80));
    assertThat(inventory.getReportedPieces(2)).isEqualTo(RangeSet.of(280, 300));
  }

  @Test
  void keepsRecentPiecesForFollowersWhateverTheirValue() {
    PieceInventory inventory = new PieceInventory(103);
    inventory.addPieces(1, 0, 100);
    inventory.putRetentionValue(new RetentionValue(1, 0, 100, 150));

    addOneByOne(inventory, 2, 0, 300);

    assertThat(inventory.getReportedPieces(1)).isEqualTo(RangeSet.of(10, 100));
    assertThat(inventory.getReportedPieces(2)).isEqualTo(RangeSet.of(290, 300));
  }

  @Test
  void splitsRangeOnlyForMuchLowerValue() {
    assertThat(evictAroundMiddleValue(97)).isEqualTo(RangeSet.of(0, 80));
    assertThat(evictAroundMiddleValue(50)).isEqualTo(RangeSet.of(0, 32, 48, 96));
  }

  private static RangeSet evictAroundMiddleValue(int middleValue) {
    PieceInventory inventory = new PieceInventory(123);
    inventory.addPieces(1, 0, 96);
    inventory.putRetentionValue(new RetentionValue(1, 0, 32, 110));
    inventory.putRetentionValue(new RetentionValue(1, 32, 64, middleValue));
    inventory.putRetentionValue(new RetentionValue(1, 64, 96, 100));
    inventory.putRetentionValue(new RetentionValue(2, 0, 32, 200));
    addOneByOne(inventory, 2, 0, 40);
    return inventory.getReportedPieces(1);
  }

  @Test
  void blendsValuesOfHeldTitlesAndForgetsThoseOfEvictedOnes() {
    PieceInventory inventory = new PieceInventory(20);
    inventory.addPieces(1, 0, 1);

    inventory.blendRetentionValue(new RetentionValue(1, 0, 32, 100));
    inventory.blendRetentionValue(new RetentionValue(1, 0, 32, 20));
    inventory.blendRetentionValue(new RetentionValue(2, 0, 32, 20));

    assertThat(inventory.listRetentionValues())
        .extracting(RetentionValue::value)
        .containsExactly(60);
    inventory.removePiece(1, 0);
    assertThat(inventory.listRetentionValues()).isEmpty();
  }

  @Property(tries = 200, seed = "1")
  void keepsPinnedPiecesAndFillsCapacityWhateverTheValues(@ForAll long seed) {
    Random random = new Random(seed);
    PieceInventory inventory = new PieceInventory(43);
    Set<Piece> held = new HashSet<>();
    for (int step = 0; step < 60; step++) {
      RecordingListener listener = new RecordingListener();
      inventory.setListener(listener);
      Piece first = new Piece(random.nextInt(3), random.nextInt(80));
      int endPiece = first.index() + random.nextInt(1, 20);
      inventory.putRetentionValue(
          new RetentionValue(first.titleId(), first.index(), endPiece, random.nextInt(1, 40)));
      inventory.pinPieces(random.nextInt(3), random.nextInt(80));
      listener.evictedPieces.forEach(held::remove);
      listener.evictedPieces.clear();
      held.addAll(listPieces(first, endPiece - first.index()));
      int expectedCount = Math.min(43, held.size());

      inventory.addPieces(first.titleId(), first.index(), endPiece);

      listener.evictedPieces.forEach(held::remove);
      assertThat(listener.evictedPieces)
          .noneMatch(piece -> inventory.isPinned(piece.titleId(), piece.index()));
      assertThat(held)
          .hasSize(expectedCount)
          .allMatch(piece -> inventory.containsPiece(piece.titleId(), piece.index()));
    }
  }

  private static void addOneByOne(PieceInventory inventory, int titleId, int start, int end) {
    IntStream.range(start, end).forEach(piece -> inventory.addPieces(titleId, piece, piece + 1));
  }

  @Property(tries = 100, seed = "1")
  void matchesNaiveModel(@ForAll long seed) {
    Random random = new Random(seed);
    int capacity = random.nextInt(1, 30);
    PieceInventory inventory = new PieceInventory(capacity);
    List<Piece> reported = new ArrayList<>();
    List<Piece> expiring = new ArrayList<>();
    List<Piece> allPieces =
        IntStream.range(0, 60).mapToObj(i -> new Piece(i / 20, i % 20)).toList();
    Piece pinnedStart = new Piece(-1, 0);
    for (int step = 0; step < 60; step++) {
      RecordingListener listener = new RecordingListener();
      inventory.setListener(listener);
      List<RangeSet> before = IntStream.range(0, 3).mapToObj(inventory::getReportedPieces).toList();
      Piece piece = allPieces.get(random.nextInt(allPieces.size()));
      switch (random.nextInt(7)) {
        case 0 -> {
          capacity = random.nextInt(1, 30);
          inventory.setCapacity(capacity);
        }
        case 1 -> {
          inventory.removePiece(piece.titleId(), piece.index());
          reported.remove(piece);
          expiring.remove(piece);
        }
        case 2 -> {
          pinnedStart = piece;
          inventory.pinPieces(piece.titleId(), piece.index());
        }
        default -> {
          int end = random.nextInt(piece.index(), 20) + 1;
          inventory.addPieces(piece.titleId(), piece.index(), end);
          List<Piece> added =
              listPieces(piece, end - piece.index()).stream()
                  .filter(other -> !reported.contains(other))
                  .toList();
          expiring.removeAll(added);
          reported.addAll(added);
        }
      }
      List<Piece> evicted = new ArrayList<>();
      int maxReportedCount = capacity - Math.min(3, capacity / 4);
      List<Piece> pinned = listPieces(pinnedStart, maxReportedCount);
      reported.addAll(expiring.reversed().stream().filter(pinned::contains).toList());
      expiring.removeAll(pinned);
      while (reported.size() > maxReportedCount) {
        expiring.add(reported.stream().filter(not(pinned::contains)).findFirst().orElseThrow());
        reported.remove(expiring.getLast());
      }
      while (reported.size() + expiring.size() > capacity) {
        evicted.add(expiring.removeFirst());
      }

      assertThat(listener.evictedPieces).isEqualTo(evicted);
      assertThat(allPieces)
          .allMatch(other ->
              inventory.getReportedPieces(other.titleId()).contains(other.index())
                      == reported.contains(other)
                  && inventory.containsPiece(other.titleId(), other.index())
                      == (reported.contains(other) || expiring.contains(other)));
      assertThat(inventory.getTitleIds())
          .isEqualTo(reported.reversed().stream().map(Piece::titleId).distinct().toList());
      assertThat(List.of(0, 1, 2))
          .allMatch(titleId ->
              listener.changedTitleIds.contains(titleId)
                  || before.get(titleId).equals(inventory.getReportedPieces(titleId)));
    }
  }

  private static List<Piece> listPieces(Piece first, int count) {
    return IntStream.range(first.index(), first.index() + count)
        .mapToObj(index -> new Piece(first.titleId(), index))
        .toList();
  }
}
