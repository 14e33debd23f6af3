package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** For each viewer location, all locations by cost. Computed on demand, and thread-safe. */
public final class LocationOrders {
  private record Key(long mapVersion, int location) {}

  private final Map<Key, char[]> orders = new ConcurrentHashMap<>();

  /** Returns a key that sorts by the non-negative {@code cost}, and whose low half is the index. */
  static long createSortKey(float cost, int index) {
    return (long) Float.floatToIntBits(cost) << Integer.SIZE | index;
  }

  char[] getOrder(Topology map, int viewerLocation) {
    return orders.computeIfAbsent(
        new Key(map.getVersion(), viewerLocation),
        _ -> {
          long[] keys = new long[map.getGroupCount()];
          Arrays.setAll(
              keys, location -> createSortKey(map.getCost(location, viewerLocation), location));
          Arrays.sort(keys);
          char[] order = new char[keys.length];
          for (int i = 0; i < order.length; i++) {
            order[i] = (char) keys[i];
          }
          return order;
        });
  }
}
