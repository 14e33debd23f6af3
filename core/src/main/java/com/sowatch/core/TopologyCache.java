package com.sowatch.core;

import com.sowatch.alto.Topology;
import java.lang.ref.WeakReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value that is derived from the latest map version passed to it. It does not retain that
 * version, whose costs can take hundreds of megabytes. Not thread-safe.
 */
public final class TopologyCache<T> {
  private final Function<Topology, T> loader;
  private WeakReference<@Nullable Topology> cachedTopology = new WeakReference<>(null);
  private @Nullable T value;

  /** The results of {@code loader} must not refer to its argument. */
  public TopologyCache(Function<Topology, T> loader) {
    this.loader = loader;
  }

  public T getValue(Topology topology) {
    if (value == null || !cachedTopology.refersTo(topology)) {
      cachedTopology = new WeakReference<>(topology);
      value = loader.apply(topology);
    }
    return value;
  }
}
