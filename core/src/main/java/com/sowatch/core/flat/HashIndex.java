package com.sowatch.core.flat;

import com.sowatch.protocol.Hashing;
import java.util.function.LongUnaryOperator;

/**
 * Maps a key to the location of an item that contains the key. A slot has part of the key's hash
 * and the location, so the index takes 11 to 16 bytes for each item, and a lookup reads no item but
 * the one that it returns. Collisions are resolved by linear probing.
 */
public final class HashIndex {
  /** No location. */
  public static final long ABSENT = 0;

  public static final int LOCATION_BITS = 36;

  private static final long LOCATION_MASK = (1L << LOCATION_BITS) - 1;
  private static final int MIN_CAPACITY = 16;

  /** Routing divides peers by the plain hash of their ids, so a shard may get one range of it. */
  private static final long HASH_SEED = 0x6a09_e667_f3bc_c908L;

  private final LongUnaryOperator keyReader;
  private long[] slots;
  private int size;

  /** {@code keyReader} returns the key of the item at a location. */
  public HashIndex(int expectedSize, LongUnaryOperator keyReader) {
    this.keyReader = keyReader;
    slots = new long[computeCapacity(expectedSize)];
  }

  public int getSize() {
    return size;
  }

  /** Returns {@link #ABSENT} if the index lacks {@code key}. */
  public long findLocation(long key) {
    return slots[findSlot(key)] & LOCATION_MASK;
  }

  /** Returns the location that {@code key} most probably has, without reading any item. */
  public long guessLocation(long key) {
    long hash = hashKey(key);
    int index = getHomeSlot(hash);
    while (slots[index] != 0 && (slots[index] & ~LOCATION_MASK) != hash) {
      index = getNextSlot(index);
    }
    return slots[index] & LOCATION_MASK;
  }

  /** Reads the slot at which the search for {@code key} starts, to bring it into the cache. */
  public long touchSlot(long key) {
    return slots[getHomeSlot(hashKey(key))];
  }

  /** Returns the previous location of {@code key}, whose item must still be readable. */
  public long putLocation(long key, long location) {
    int index = findSlot(key);
    long previous = slots[index] & LOCATION_MASK;
    slots[index] = hashKey(key) | location;
    if (previous == ABSENT && ++size > slots.length / 4 * 3) {
      resize();
    }
    return previous;
  }

  /** Returns the location that {@code key} had. */
  public long removeKey(long key) {
    int gap = findSlot(key);
    long location = slots[gap] & LOCATION_MASK;
    if (location == ABSENT) {
      return ABSENT;
    }
    for (int index = getNextSlot(gap); slots[index] != 0; index = getNextSlot(index)) {
      if (getDistance(getHomeSlot(slots[index]), index) >= getDistance(gap, index)) {
        slots[gap] = slots[index];
        gap = index;
      }
    }
    slots[gap] = 0;
    if (--size < slots.length / 8 && slots.length > MIN_CAPACITY) {
      resize();
    }
    return location;
  }

  /** Returns the slot of {@code key}, or the empty one that it would take. */
  private int findSlot(long key) {
    long hash = hashKey(key);
    for (int index = getHomeSlot(hash); ; index = getNextSlot(index)) {
      long slot = slots[index];
      if (slot == 0
          || ((slot & ~LOCATION_MASK) == hash
              && keyReader.applyAsLong(slot & LOCATION_MASK) == key)) {
        return index;
      }
    }
  }

  private void resize() {
    long[] previous = slots;
    slots = new long[computeCapacity(size)];
    for (long slot : previous) {
      if (slot != 0) {
        int index = getHomeSlot(slot);
        while (slots[index] != 0) {
          index = getNextSlot(index);
        }
        slots[index] = slot;
      }
    }
  }

  private int getHomeSlot(long slot) {
    return (int) (((slot >>> LOCATION_BITS) * slots.length) >>> (Long.SIZE - LOCATION_BITS));
  }

  private int getNextSlot(int index) {
    return index + 1 == slots.length ? 0 : index + 1;
  }

  private int getDistance(int fromIndex, int toIndex) {
    return toIndex - fromIndex + (toIndex < fromIndex ? slots.length : 0);
  }

  private static int computeCapacity(int size) {
    return Math.max(MIN_CAPACITY, 2 * size);
  }

  private static long hashKey(long key) {
    return Hashing.mixBits(key ^ HASH_SEED) & ~LOCATION_MASK;
  }
}
