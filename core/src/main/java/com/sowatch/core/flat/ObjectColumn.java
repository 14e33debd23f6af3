package com.sowatch.core.flat;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An object that most rows have. */
public final class ObjectColumn<T> {
  private @Nullable Object[] values = {};

  public ObjectColumn(Rows rows) {
    rows.addRemovalListener(row -> set(row, null));
  }

  @SuppressWarnings("unchecked")
  public @Nullable T get(int row) {
    return row < values.length ? (T) values[row] : null;
  }

  public void set(int row, @Nullable T value) {
    if (row >= values.length) {
      values = Arrays.copyOf(values, Rows.addSlack(row));
    }
    values[row] = value;
  }
}
