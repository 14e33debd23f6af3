package com.sowatch.tracker.control;

import com.sowatch.http.HttpError;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.UncheckedIOException;

/** Keeps registrations from growing the control table beyond its share of the heap. */
record CatalogueLimit(ControlStore store, HeapBudget budget) {
  /** Throws an {@link UncheckedIOException} with a 413 if the table has no room for a new title. */
  void checkRoom() {
    if (store.estimateHeapBytes() >= budget.getMaxTableBytes()) {
      throw new UncheckedIOException(
          new HttpError(
              413,
              ("the catalogue is full: with its deleted titles it takes %d MiB of this tracker's"
                      + " heap of %d MiB; raise -Xmx on every tracker to add titles")
                  .formatted(store.estimateHeapBytes() >> 20, budget.heapBytes() >> 20)));
    }
  }
}
