package com.sowatch.tracker.map;

import com.sowatch.protocol.io.Json;
import java.util.Objects;
import java.util.Optional;

/**
 * The versions that operators' latest requests published. They are a ring of keys in the control
 * table, because a tracker's own history has gaps.
 */
record RequestResults(MapCluster cluster) {
  private static final String RESULT_PREFIX = "maps/results/";
  private static final String NEXT_INDEX_KEY = "maps/next-result";
  private static final int RETAINED_COUNT = 4_096;

  /** Covers every version up to the latest head that this tracker has read. */
  Optional<VersionInfo> findResult(long requestId) {
    String prefix = requestId + " ";
    return cluster.readLocalValues(RESULT_PREFIX).values().stream()
        .filter(value -> value.startsWith(prefix))
        .map(value -> Json.MAPPER.readValue(value.substring(prefix.length()), VersionInfo.class))
        .findAny();
  }

  static void putResult(MapCluster.Table table, VersionInfo info) {
    int index = Integer.parseInt(Objects.requireNonNullElse(table.getValue(NEXT_INDEX_KEY), "0"));
    table.putValue(RESULT_PREFIX + index, info.requestId() + " " + Json.toText(info));
    table.putValue(NEXT_INDEX_KEY, Integer.toString((index + 1) % RETAINED_COUNT));
  }
}
