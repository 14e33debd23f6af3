package com.sowatch.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of non-negative integers, stored as sorted, disjoint, half-open ranges. */
public final class RangeSet {
  public static final RangeSet EMPTY = new RangeSet(new int[0]);

  /** Strictly increasing: the start of each range, then its end. */
  private final int[] bounds;

  private RangeSet(int[] bounds) {
    this.bounds = bounds;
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
    return bounds.length / 2;
  }

  public int getStart(int rangeIndex) {
    return bounds[2 * rangeIndex];
  }

  public int getEnd(int rangeIndex) {
    return bounds[2 * rangeIndex + 1];
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean contains(int value) {
    return countBoundsUpTo(value) % 2 == 1;
  }

  /** Returns the lowest integer at or above {@code value} that is not in the set. */
  public int findNextAbsent(int value) {
    int index = countBoundsUpTo(value);
    return index % 2 == 1 ? bounds[index] : value;
  }

  /** Returns this set plus the integers from {@code start} to {@code end}, exclusive. */
  public RangeSet addRange(int start, int end) {
    return replaceRange(start, end, 1);
  }

  /** Returns this set minus the integers from {@code start} to {@code end}, exclusive. */
  public RangeSet removeRange(int start, int end) {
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
    Arguments.checkRange("start", start, 0, end - 1L);
    int keptBelow = countBoundsUpTo(start - 1);
    int firstAbove = countBoundsUpTo(end);
    int startCount = (keptBelow + parity) % 2;
    int endCount = (firstAbove + parity) % 2;
    int keptAbove = bounds.length - firstAbove;
    int[] result = Arrays.copyOf(bounds, keptBelow + startCount + endCount + keptAbove);
    if (startCount == 1) {
      result[keptBelow] = start;
    }
    if (endCount == 1) {
      result[keptBelow + startCount] = end;
    }
    System.arraycopy(bounds, firstAbove, result, result.length - keptAbove, keptAbove);
    return new RangeSet(result);
  }

  private int countBoundsUpTo(int value) {
    int index = Arrays.binarySearch(bounds, value);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the number of bytes that {@link #encode} writes. */
  public int getEncodedLength() {
    int length = Varint.getLength(getRangeCount());
    int previous = 0;
    for (int bound : bounds) {
      length += Varint.getLength(bound - previous);
      previous = bound;
    }
    return length;
  }

  /** Writes the range count, then each bound minus the one before it, as varints. */
  public void encode(ByteBuffer buffer) {
    Varint.write(buffer, getRangeCount());
    int previous = 0;
    for (int bound : bounds) {
      Varint.write(buffer, bound - previous);
      previous = bound;
    }
  }

  /** Reads what {@link #encode} wrote. */
  public static RangeSet decode(ByteBuffer buffer) {
    int rangeCount = Varint.read(buffer);
    Arguments.checkRange("rangeCount", rangeCount, 0, buffer.remaining() / 2);
    int[] bounds = new int[2 * rangeCount];
    int previous = 0;
    for (int i = 0; i < bounds.length; i++) {
      int difference = Varint.read(buffer);
      Arguments.checkRange(
          "bound difference", difference, i == 0 ? 0 : 1, Integer.MAX_VALUE - previous);
      previous += difference;
      bounds[i] = previous;
    }
    return new RangeSet(bounds);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RangeSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return IntStream.range(0, getRangeCount())
        .mapToObj(index -> getStart(index) + ".." + getEnd(index))
        .toList()
        .toString();
  }
}
