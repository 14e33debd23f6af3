package com.sowatch.core.flat;

import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** An object that few rows have. A flag in the row spares the others the lookup. */
public final class SparseColumn<T> {
  private final Rows rows;
  private final FlagColumn presence;
  private final Int2ObjectHashMap<T> valuesByRow = new Int2ObjectHashMap<>();

  public SparseColumn(Rows rows, FlagColumn presence) {
    this.rows = rows;
    this.presence = presence;
    rows.addRemovalListener(row -> set(row, null));
  }

  public @Nullable T get(int row) {
    return rows.get(row, presence) ? valuesByRow.get(row) : null;
  }

  public int getCount() {
    return valuesByRow.size();
  }

  public T getOrAdd(int row, Supplier<T> factory) {
    T value = get(row);
    if (value == null) {
      value = factory.get();
      set(row, value);
    }
    return value;
  }

  public void set(int row, @Nullable T value) {
    if (value != null) {
      valuesByRow.put(row, value);
    } else if (rows.get(row, presence)) {
      valuesByRow.remove(row);
    }
    rows.set(row, presence, value != null);
  }
}
