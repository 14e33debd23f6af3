package com.sowatch.alto;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * An immutable square matrix of directed costs. It is stored by column (one destination), which is
 * what ranking reads, and an edited copy shares every block of columns that the edit leaves
 * unchanged.
 */
public final class CostMatrix implements CostFunction {
  public static final float UNDEFINED = Float.NaN;

  /** Leaves room for sums and multiples of costs in a float. */
  public static final float MAX_COST = 1e30f;

  /**
   * A block of a large map is a humongous object, which G1 never copies. With an array for each
   * column, pauses copied each new version twice; see journal/map-representation.md.
   */
  static final int COLUMNS_PER_BLOCK = 1_024;

  private final int size;
  private final float[][] blocks;

  private CostMatrix(int size, float[][] blocks) {
    this.size = size;
    this.blocks = blocks;
  }

  /** Returns a matrix of {@code size} groups in which every cost is undefined. */
  public static CostMatrix createUndefined(int size) {
    float[][] blocks = new float[Math.ceilDiv(size, COLUMNS_PER_BLOCK)][];
    for (int index = 0; index < blocks.length; index++) {
      int length = size * Math.min(COLUMNS_PER_BLOCK, size - index * COLUMNS_PER_BLOCK);
      if (index > 0 && length == blocks[0].length) {
        blocks[index] = blocks[0];
      } else {
        blocks[index] = new float[length];
        Arrays.fill(blocks[index], UNDEFINED);
      }
    }
    return new CostMatrix(size, blocks);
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
    return size;
  }

  @Override
  public float getCost(int sourceGroup, int destinationGroup) {
    return getBlock(destinationGroup)[getOffset(sourceGroup, destinationGroup)];
  }

  /** Like {@link #getCost}, but the group -1, which stands for an absent PID, has no costs. */
  float getCostOrUndefined(int sourceGroup, int destinationGroup) {
    return sourceGroup < 0 || destinationGroup < 0
        ? UNDEFINED
        : getCost(sourceGroup, destinationGroup);
  }

  /** Only a loop this short lets many cache misses overlap. A source may be beyond the matrix. */
  int touchCosts(int[] sourceGroups, int count, int destinationGroup) {
    float[] block = getBlock(destinationGroup);
    int offset = getOffset(0, destinationGroup);
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Float.floatToRawIntBits(block[offset + Math.min(sourceGroups[i], size - 1)]);
    }
    return sum;
  }

  /** Returns the shared array that holds a column; the caller must not modify it. */
  float[] getBlock(int destinationGroup) {
    return blocks[destinationGroup / COLUMNS_PER_BLOCK];
  }

  private int getOffset(int sourceGroup, int destinationGroup) {
    return destinationGroup % COLUMNS_PER_BLOCK * size + Objects.checkIndex(sourceGroup, size);
  }

  /** Copies the costs to {@code destinationGroup} into {@code column}, indexed by source. */
  void copyColumn(int destinationGroup, float[] column) {
    System.arraycopy(getBlock(destinationGroup), getOffset(0, destinationGroup), column, 0, size);
  }

  /** Returns whether both matrices, which must be of one size, agree on every cost to a group. */
  @SuppressWarnings("ReferenceEquality") // A shared block needs no comparison.
  public boolean hasSameColumn(CostMatrix other, int destinationGroup) {
    float[] block = getBlock(destinationGroup);
    float[] otherBlock = other.getBlock(destinationGroup);
    int start = getOffset(0, destinationGroup);
    return block == otherBlock
        || Arrays.equals(block, start, start + size, otherBlock, start, start + size);
  }

  public boolean hasDefinedCost() {
    return Arrays.stream(blocks)
        .anyMatch(block -> IntStream.range(0, block.length).anyMatch(i -> !Float.isNaN(block[i])));
  }

  public long countDefinedCosts() {
    long count = 0;
    for (float[] block : blocks) {
      for (float cost : block) {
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
    if (Arrays.stream(oldGroups).allMatch(group -> group < 0)) {
      return createUndefined(size);
    }
    Editor editor = createUndefined(size).createEditor();
    editor.setCosts(
        (source, destination) -> getCostOrUndefined(oldGroups[source], oldGroups[destination]));
    return editor.build();
  }

  public Editor createEditor() {
    return new Editor(shareBlocks());
  }

  private CostMatrix shareBlocks() {
    return new CostMatrix(size, blocks.clone());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CostMatrix matrix && Arrays.deepEquals(blocks, matrix.blocks);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(blocks);
  }

  /** A copy-on-write copy of a matrix. Not thread-safe. */
  public static final class Editor implements CostFunction {
    private final CostMatrix matrix;
    private final BitSet copiedBlocks = new BitSet();

    private Editor(CostMatrix matrix) {
      this.matrix = matrix;
    }

    @Override
    public float getCost(int sourceGroup, int destinationGroup) {
      return matrix.getCost(sourceGroup, destinationGroup);
    }

    /** Sets a valid cost or {@link #UNDEFINED}. */
    public void setCost(int sourceGroup, int destinationGroup, float cost) {
      if (!isValidCost(cost) && !Float.isNaN(cost)) {
        throw AltoException.forFieldValue("cost", cost, "is outside 0 to " + MAX_COST);
      }
      float normalizedCost = Math.abs(cost); // Negative zero.
      int blockIndex = destinationGroup / COLUMNS_PER_BLOCK;
      if (!copiedBlocks.get(blockIndex)) {
        if (isSameCost(normalizedCost, getCost(sourceGroup, destinationGroup))) {
          return;
        }
        matrix.blocks[blockIndex] = matrix.blocks[blockIndex].clone();
        copiedBlocks.set(blockIndex);
      }
      matrix.blocks[blockIndex][matrix.getOffset(sourceGroup, destinationGroup)] = normalizedCost;
    }

    public void setCosts(CostFunction function) {
      for (int destination = 0; destination < matrix.size; destination++) {
        for (int source = 0; source < matrix.size; source++) {
          setCost(source, destination, function.getCost(source, destination));
        }
      }
    }

    public CostMatrix build() {
      copiedBlocks.clear();
      return matrix.shareBlocks();
    }
  }
}
