package com.sowatch.alto;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * An immutable square matrix of directed costs. It is stored by column (one destination), which is
 * what ranking reads, and an edited copy shares every column that the edit leaves unchanged.
 */
public final class CostMatrix implements CostFunction {
  public static final float UNDEFINED = Float.NaN;

  /** Leaves room for sums and multiples of costs in a float. */
  public static final float MAX_COST = 1e30f;

  private final float[][] columns;

  private CostMatrix(float[][] columns) {
    this.columns = columns;
  }

  /** Returns a matrix of {@code size} groups in which every cost is undefined. */
  public static CostMatrix createUndefined(int size) {
    float[] column = new float[size];
    Arrays.fill(column, UNDEFINED);
    float[][] columns = new float[size][];
    Arrays.fill(columns, column);
    return new CostMatrix(columns);
  }

  /** Returns whether {@code cost} is a number from 0 to {@link #MAX_COST}. */
  public static boolean isValidCost(float cost) {
    return cost >= 0 && cost <= MAX_COST;
  }

  /** Returns whether two costs are equal or both undefined. */
  public static boolean isSameCost(float first, float second) {
    return Float.floatToIntBits(first) == Float.floatToIntBits(second);
  }

  /** Returns whether {@code cost} is an integer in the range in which a float is exact. */
  public static boolean isSmallInteger(float cost) {
    return cost <= 1 << 24 && cost == (float) Math.rint(cost);
  }

  /** Returns the shortest decimal text that identifies {@code cost}. */
  public static String formatCost(float cost) {
    if (Float.isNaN(cost)) {
      return "undefined";
    }
    return isSmallInteger(cost) ? Integer.toString((int) cost) : Float.toString(cost);
  }

  public int getSize() {
    return columns.length;
  }

  @Override
  public float getCost(int sourceGroup, int destinationGroup) {
    return columns[destinationGroup][sourceGroup];
  }

  /** Returns whether both matrices, which must be of one size, agree on every cost to a group. */
  public boolean hasSameColumn(CostMatrix other, int destinationGroup) {
    return Arrays.equals(columns[destinationGroup], other.columns[destinationGroup]);
  }

  public boolean hasDefinedCost() {
    return Arrays.stream(columns)
        .anyMatch(
            column -> IntStream.range(0, column.length).anyMatch(i -> !Float.isNaN(column[i])));
  }

  public long countDefinedCosts() {
    long count = 0;
    for (float[] column : columns) {
      for (float cost : column) {
        count += Float.isNaN(cost) ? 0 : 1;
      }
    }
    return count;
  }

  /** Returns the matrix in which group i has the costs of {@code oldGroups[i]}, or none for -1. */
  public CostMatrix reindexGroups(int[] oldGroups) {
    int size = oldGroups.length;
    if (size == getSize() && IntStream.range(0, size).allMatch(i -> oldGroups[i] == i)) {
      return this;
    }
    Editor editor = createUndefined(size).createEditor();
    editor.setCosts((source, destination) ->
        oldGroups[source] < 0 || oldGroups[destination] < 0
            ? UNDEFINED
            : getCost(oldGroups[source], oldGroups[destination]));
    return editor.build();
  }

  /** Returns the shared array; the caller must not modify it. */
  float[] getColumn(int destinationGroup) {
    return columns[destinationGroup];
  }

  public Editor createEditor() {
    return new Editor(columns.clone());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CostMatrix matrix && Arrays.deepEquals(columns, matrix.columns);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(columns);
  }

  /** A copy-on-write copy of a matrix. Not thread-safe. */
  public static final class Editor implements CostFunction {
    private final float[][] columns;
    private final BitSet copiedColumns = new BitSet();

    private Editor(float[][] columns) {
      this.columns = columns;
    }

    @Override
    public float getCost(int sourceGroup, int destinationGroup) {
      return columns[destinationGroup][sourceGroup];
    }

    /** Sets a valid cost or {@link #UNDEFINED}. */
    public void setCost(int sourceGroup, int destinationGroup, float cost) {
      if (!isValidCost(cost) && !Float.isNaN(cost)) {
        throw AltoException.forFieldValue("cost", cost, "is outside 0 to " + MAX_COST);
      }
      float normalizedCost = Math.abs(cost); // Negative zero.
      if (!copiedColumns.get(destinationGroup)) {
        if (isSameCost(normalizedCost, getCost(sourceGroup, destinationGroup))) {
          return;
        }
        columns[destinationGroup] = columns[destinationGroup].clone();
        copiedColumns.set(destinationGroup);
      }
      columns[destinationGroup][sourceGroup] = normalizedCost;
    }

    public void setCosts(CostFunction function) {
      for (int destination = 0; destination < columns.length; destination++) {
        for (int source = 0; source < columns.length; source++) {
          setCost(source, destination, function.getCost(source, destination));
        }
      }
    }

    public CostMatrix build() {
      copiedColumns.clear();
      return new CostMatrix(columns.clone());
    }
  }
}
