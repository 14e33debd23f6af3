package com.sowatch.lab.check;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * A list of mutable records that reuses the removed ones. Records that are allocated with their
 * owner stay next to it in memory, and the collector does not copy them again and again.
 */
final class RecordList<T> {
  private final Supplier<T> factory;

  /** The list's records, then the unused ones, then nulls. */
  private Object[] records;

  private int size;

  /** Creates an empty list, and {@code initialCapacity} unused records, at least one. */
  RecordList(int initialCapacity, Supplier<T> factory) {
    this.factory = factory;
    records = new Object[initialCapacity];
    Arrays.setAll(records, _ -> factory.get());
  }

  int size() {
    return size;
  }

  @SuppressWarnings("unchecked") // Every record is from the factory.
  T get(int index) {
    return (T) records[Objects.checkIndex(index, size)];
  }

  /** Appends a record, all of whose fields the caller must set. */
  T appendRecord() {
    if (size == records.length) {
      records = Arrays.copyOf(records, 2 * size);
    }
    if (records[size] == null) {
      records[size] = factory.get();
    }
    return get(size++);
  }

  /** Removes a record of this list. It is unchanged until the next {@link #appendRecord}. */
  void removeRecord(T record) {
    int index = 0;
    while (!get(index).equals(record)) {
      index++;
    }
    size--;
    if (index < size) {
      System.arraycopy(records, index + 1, records, index, size - index);
      records[size] = record;
    }
  }
}
