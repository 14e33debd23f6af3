package com.sowatch.alto;

import static com.sowatch.alto.CostMatrix.COLUMNS_PER_BLOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CostMatrixTest {
  /** Two full blocks and a partial one. */
  private static final int SIZE = 2 * COLUMNS_PER_BLOCK + 3;

  private final CostMatrix undefined = CostMatrix.createUndefined(SIZE);

  @Test
  void everyPairHasItsOwnCost() {
    CostMatrix.Editor editor = undefined.createEditor();
    editor.setCosts((source, destination) -> source * SIZE + destination);
    CostMatrix costs = editor.build();

    float[] column = new float[SIZE];
    assertThat(IntStream.range(0, SIZE))
        .allMatch(destination -> {
          costs.copyColumn(destination, column);
          return IntStream.range(0, SIZE)
              .allMatch(source ->
                  column[source] == source * SIZE + destination
                      && costs.getCost(source, destination) == column[source]);
        });
    assertThat(undefined.hasDefinedCost()).isFalse();
    assertThatThrownBy(() -> costs.getCost(SIZE, 0)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void editCopiesOnlyItsBlockAndLeavesEarlierMatricesIntact() {
    CostMatrix.Editor editor = undefined.createEditor();
    editor.setCost(SIZE - 1, COLUMNS_PER_BLOCK, 7);
    CostMatrix first = editor.build();
    editor.setCost(SIZE - 1, COLUMNS_PER_BLOCK, 8);

    assertThat(first.getCost(SIZE - 1, COLUMNS_PER_BLOCK)).isEqualTo(7);
    assertThat(first.countDefinedCosts()).isEqualTo(1);
    assertThat(IntStream.range(0, SIZE).filter(group -> !first.hasSameColumn(undefined, group)))
        .containsExactly(COLUMNS_PER_BLOCK);
    assertThat(first.getBlock(0)).isSameAs(undefined.getBlock(0));
  }
}
