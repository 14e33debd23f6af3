package com.sowatch.core.flat;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An object that most rows have. */
public final class ObjectColumn<T> {
  private @Nullable Object[][] pages = {};

  public ObjectColumn(Rows rows) {
    rows.addRemovalListener(row -> set(row, null));
  }

  @SuppressWarnings("unchecked")
  public @Nullable T get(int row) {
    int pageIndex = row >>> Rows.PAGE_BITS;
    return pageIndex < pages.length ? (T) pages[pageIndex][row & Rows.PAGE_MASK] : null;
  }

  public void set(int row, @Nullable T value) {
    while (row >>> Rows.PAGE_BITS >= pages.length) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new Object[1 << Rows.PAGE_BITS];
    }
    pages[row >>> Rows.PAGE_BITS][row & Rows.PAGE_MASK] = value;
  }
}
