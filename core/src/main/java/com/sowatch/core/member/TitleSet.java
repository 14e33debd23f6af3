package com.sowatch.core.member;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The titles of a server. Each scope has a block of its number and its bitmap. A block never moves,
 * so a change to one scope is a change to one part of the stored record.
 */
public final class TitleSet {
  private static final int BITMAP_WORD_COUNT = Limits.TITLES_PER_SCOPE / Long.SIZE;
  private static final int BLOCK_WORD_COUNT = 1 + BITMAP_WORD_COUNT;
  static final int BLOCK_BYTES = BLOCK_WORD_COUNT * Long.BYTES;

  private long[] words = {};

  /** By scope, the index of its bitmap in {@code words}; 0 if it has no block. */
  private short[] bitmapIndexes = {};

  /** The result of {@link #countTitles}, which every status reads for each server; or -1. */
  private int cachedTitleCount = -1;

  /** Returns the encoded length of a set with titles in every scope of {@code titleCount} ids. */
  public static long computeEncodedLength(int titleCount) {
    return (long) Math.ceilDiv(titleCount, Limits.TITLES_PER_SCOPE) * BLOCK_BYTES;
  }

  /** Reads what {@link #encode} wrote, which is all that remains of {@code input}. */
  static TitleSet decode(ByteBuffer input) {
    TitleSet set = new TitleSet();
    set.words = new long[input.remaining() / Long.BYTES];
    input.asLongBuffer().get(set.words);
    for (int blockIndex = 0; blockIndex < set.words.length; blockIndex += BLOCK_WORD_COUNT) {
      set.indexBlock(blockIndex);
    }
    return set;
  }

  public boolean containsTitle(int titleId) {
    int index = findBitmap(titleId / Limits.TITLES_PER_SCOPE);
    int bit = titleId % Limits.TITLES_PER_SCOPE;
    return index > 0 && ((words[index + bit / Long.SIZE] >>> bit) & 1) != 0;
  }

  void replaceHolding(Holding holding) {
    RangeSet items = holding.items();
    BitSet bitmap = new BitSet(Limits.TITLES_PER_SCOPE);
    for (int i = 0; i < items.getRangeCount(); i++) {
      bitmap.set(items.getStart(i), items.getEnd(i));
    }
    cachedTitleCount = -1;
    int index = findOrAddBitmap(holding.scope());
    System.arraycopy(
        Arrays.copyOf(bitmap.toLongArray(), BITMAP_WORD_COUNT), 0, words, index, BITMAP_WORD_COUNT);
  }

  public void addTitles(TitleSet other) {
    cachedTitleCount = -1;
    for (int blockIndex = 0; blockIndex < other.words.length; blockIndex += BLOCK_WORD_COUNT) {
      int index = findOrAddBitmap((int) other.words[blockIndex]);
      for (int i = 0; i < BITMAP_WORD_COUNT; i++) {
        words[index + i] |= other.words[blockIndex + 1 + i];
      }
    }
  }

  /** Returns the holdings from {@code firstScope} on that are not empty, in ascending order. */
  Stream<Holding> streamHoldings(int firstScope) {
    return IntStream.range(firstScope, bitmapIndexes.length)
        .filter(scope -> findBitmap(scope) > 0)
        .mapToObj(this::unpackHolding)
        .filter(holding -> !holding.items().isEmpty());
  }

  public int countTitles() {
    if (cachedTitleCount < 0) {
      cachedTitleCount = 0;
      for (int blockIndex = 0; blockIndex < words.length; blockIndex += BLOCK_WORD_COUNT) {
        for (int i = 1; i < BLOCK_WORD_COUNT; i++) {
          cachedTitleCount += Long.bitCount(words[blockIndex + i]);
        }
      }
    }
    return cachedTitleCount;
  }

  /** Returns a bitmap that is indexed by title id, in the form of {@link BitSet#toLongArray}. */
  public long[] toBitmap() {
    long[] bitmap = new long[bitmapIndexes.length * BITMAP_WORD_COUNT];
    for (int blockIndex = 0; blockIndex < words.length; blockIndex += BLOCK_WORD_COUNT) {
      int scope = (int) words[blockIndex];
      System.arraycopy(words, blockIndex + 1, bitmap, scope * BITMAP_WORD_COUNT, BITMAP_WORD_COUNT);
    }
    return bitmap;
  }

  int getEncodedLength() {
    return words.length * Long.BYTES;
  }

  void encode(ByteBuffer output) {
    for (long word : words) {
      output.putLong(word);
    }
  }

  /** Returns where {@link #encode} writes the block of {@code scope}, which must have one. */
  int getBlockOffset(int scope) {
    return (findBitmap(scope) - 1) * Long.BYTES;
  }

  void encodeBlock(int scope, ByteBuffer output) {
    for (int i = -1; i < BITMAP_WORD_COUNT; i++) {
      output.putLong(words[findBitmap(scope) + i]);
    }
  }

  private Holding unpackHolding(int scope) {
    int index = findBitmap(scope);
    return new Holding(
        scope,
        RangeSet.fromBits(
            BitSet.valueOf(Arrays.copyOfRange(words, index, index + BITMAP_WORD_COUNT))));
  }

  private int findBitmap(int scope) {
    return scope < bitmapIndexes.length ? bitmapIndexes[scope] : 0;
  }

  private int findOrAddBitmap(int scope) {
    if (findBitmap(scope) == 0) {
      int blockIndex = words.length;
      words = Arrays.copyOf(words, blockIndex + BLOCK_WORD_COUNT);
      words[blockIndex] = scope;
      indexBlock(blockIndex);
    }
    return findBitmap(scope);
  }

  private void indexBlock(int blockIndex) {
    int scope = (int) words[blockIndex];
    if (scope >= bitmapIndexes.length) {
      bitmapIndexes = Arrays.copyOf(bitmapIndexes, 2 * Integer.highestOneBit(scope | 1));
    }
    bitmapIndexes[scope] = (short) (blockIndex + 1);
  }
}
