package com.sowatch.client.logic;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.RangeSet;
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
  void invalidRangeChangesNothing() {
    PieceInventory inventory = new PieceInventory(20);

    assertThatIllegalArgumentException().isThrownBy(() -> inventory.addPieces(1, -1, 5));

    assertThat(inventory.getTitleIds()).isEmpty();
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
