package com.sowatch.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of non-negative integers, stored as sorted, disjoint, half-open ranges. */
public final class RangeSet {
  public static final RangeSet EMPTY = new RangeSet(0, 0);

  // The first range; both are 0 in the empty set.
  private final int firstStart;
  private final int firstEnd;

  /**
   * Strictly increasing: the start of each range, then its end. Null for fewer than two ranges, so
   * that the usual set is one object.
   */
  private final int @Nullable [] bounds;

  private RangeSet(int start, int end) {
    firstStart = start;
    firstEnd = end;
    bounds = null;
  }

  private RangeSet(int[] bounds) {
    firstStart = bounds.length == 0 ? 0 : bounds[0];
    firstEnd = bounds.length == 0 ? 0 : bounds[1];
    this.bounds = bounds.length > 2 ? bounds : null;
  }

  /** Returns the set with the given strictly increasing starts and ends. */
  public static RangeSet of(int... bounds) {
    if (bounds.length % 2 != 0) {
      throw new IllegalArgumentException("bounds has odd length " + bounds.length);
    }
    for (int i = 0; i < bounds.length; i++) {
      Arguments.checkRange("bound", bounds[i], i == 0 ? 0 : bounds[i - 1] + 1L, Integer.MAX_VALUE);
    }
    return new RangeSet(bounds.clone());
  }

  /** Returns the indexes of the set bits. */
  public static RangeSet fromBits(BitSet bits) {
    IntStream.Builder bounds = IntStream.builder();
    for (int start = bits.nextSetBit(0);
        start >= 0;
        start = bits.nextSetBit(bits.nextClearBit(start))) {
      bounds.add(start).add(bits.nextClearBit(start));
    }
    return new RangeSet(bounds.build().toArray());
  }

  public int getRangeCount() {
    return bounds != null ? bounds.length / 2 : (isEmpty() ? 0 : 1);
  }

  public int getStart(int rangeIndex) {
    return getBound(2 * rangeIndex);
  }

  public int getEnd(int rangeIndex) {
    return getBound(2 * rangeIndex + 1);
  }

  public boolean isEmpty() {
    return firstEnd == 0;
  }

  public boolean contains(int value) {
    return countBoundsUpTo(value) % 2 == 1;
  }

  /** Returns the lowest integer at or above {@code value} that is not in the set. */
  public int findNextAbsent(int value) {
    int index = countBoundsUpTo(value);
    return index % 2 == 1 ? getBound(index) : value;
  }

  /** Returns this set plus the integers from {@code start} to {@code end}, exclusive. */
  public RangeSet addRange(int start, int end) {
    Arguments.checkRange("start", start, 0, end - 1L);
    if (bounds == null && start <= firstEnd && firstStart <= end) {
      return new RangeSet(Math.min(firstStart, start), Math.max(firstEnd, end));
    }
    return replaceRange(start, end, 1);
  }

  /** Returns this set minus the integers from {@code start} to {@code end}, exclusive. */
  public RangeSet removeRange(int start, int end) {
    Arguments.checkRange("start", start, 0, end - 1L);
    if (bounds == null && start <= firstStart && end < firstEnd) {
      return new RangeSet(Math.max(firstStart, end), firstEnd);
    }
    return replaceRange(start, end, 0);
  }

  /** Returns the subset that consists of the {@code maxRangeCount} longest ranges. */
  public RangeSet keepLongestRanges(int maxRangeCount) {
    if (getRangeCount() <= maxRangeCount) {
      return this;
    }
    return new RangeSet(
        IntStream.range(0, getRangeCount())
            .boxed()
            .sorted(Comparator.comparingInt(index -> getStart(index) - getEnd(index)))
            .limit(maxRangeCount)
            .flatMapToInt(index -> IntStream.of(getStart(index), getEnd(index)))
            .sorted()
            .toArray());
  }

  /** An integer is a member if an odd number of bounds is at or below it. */
  private RangeSet replaceRange(int start, int end, int parity) {
    int[] source = bounds != null ? bounds : new int[] {firstStart, firstEnd};
    int keptBelow = countBoundsUpTo(start - 1);
    int firstAbove = countBoundsUpTo(end);
    int startCount = (keptBelow + parity) % 2;
    int endCount = (firstAbove + parity) % 2;
    int keptAbove = 2 * getRangeCount() - firstAbove;
    int[] result = Arrays.copyOf(source, keptBelow + startCount + endCount + keptAbove);
    if (startCount == 1) {
      result[keptBelow] = start;
    }
    if (endCount == 1) {
      result[keptBelow + startCount] = end;
    }
    System.arraycopy(source, firstAbove, result, result.length - keptAbove, keptAbove);
    return new RangeSet(result);
  }

  private int getBound(int index) {
    if (bounds != null) {
      return bounds[index];
    }
    return Objects.checkIndex(index, 2 * getRangeCount()) == 0 ? firstStart : firstEnd;
  }

  private int countBoundsUpTo(int value) {
    if (value < firstEnd) {
      return value < firstStart ? 0 : 1;
    }
    if (bounds == null) {
      return 2 * getRangeCount();
    }
    int index = Arrays.binarySearch(bounds, value);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the number of bytes that {@link #encode} writes. */
  public int getEncodedLength() {
    int length = Varint.getLength(getRangeCount());
    int previous = 0;
    for (int i = 0; i < 2 * getRangeCount(); i++) {
      int bound = getBound(i);
      length += Varint.getLength(bound - previous);
      previous = bound;
    }
    return length;
  }

  /** Writes the range count, then each bound minus the one before it, as varints. */
  public void encode(ByteBuffer buffer) {
    Varint.write(buffer, getRangeCount());
    int previous = 0;
    for (int i = 0; i < 2 * getRangeCount(); i++) {
      int bound = getBound(i);
      Varint.write(buffer, bound - previous);
      previous = bound;
    }
  }

  /** Reads what {@link #encode} wrote. */
  public static RangeSet decode(ByteBuffer buffer) {
    int rangeCount = Varint.read(buffer);
    Arguments.checkRange("rangeCount", rangeCount, 0, buffer.remaining() / 2);
    if (rangeCount == 1) {
      int start = decodeBound(buffer, 0, 0);
      return new RangeSet(start, decodeBound(buffer, start, 1));
    }
    int[] bounds = new int[2 * rangeCount];
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = i == 0 ? decodeBound(buffer, 0, 0) : decodeBound(buffer, bounds[i - 1], 1);
    }
    return new RangeSet(bounds);
  }

  private static int decodeBound(ByteBuffer buffer, int previous, int minDifference) {
    int difference = Varint.read(buffer);
    Arguments.checkRange(
        "bound difference", difference, minDifference, Integer.MAX_VALUE - previous);
    return previous + difference;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RangeSet set
        && firstStart == set.firstStart
        && firstEnd == set.firstEnd
        && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return bounds != null ? Arrays.hashCode(bounds) : 31 * firstStart + firstEnd;
  }

  @Override
  public String toString() {
    return IntStream.range(0, getRangeCount())
        .mapToObj(index -> getStart(index) + ".." + getEnd(index))
        .toList()
        .toString();
  }
}
