package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.WriteGuard;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The versions that operators' latest requests published. They are a ring of keys in the control
 * table, because a tracker's own history has gaps.
 */
record RequestResults(MapCluster cluster) {
  private static final String RESULT_PREFIX = "maps/results/";
  private static final String CHECKSUM_PREFIX = "maps/result-checksums/";
  private static final String NEXT_INDEX_KEY = "maps/next-result";
  private static final int RETAINED_COUNT = 4_096;

  /** Covers every version up to the latest head that this tracker has read. */
  Optional<VersionInfo> findResult(long requestId) {
    String prefix = requestId + " ";
    return cluster.readLocalValues(RESULT_PREFIX).values().stream()
        .filter(value -> value.startsWith(prefix))
        .map(RequestResults::parseResult)
        .findAny();
  }

  List<VersionInfo> listResults() {
    return cluster.readLocalValues(RESULT_PREFIX).values().stream()
        .map(RequestResults::parseResult)
        .toList();
  }

  private static VersionInfo parseResult(String value) {
    return Json.MAPPER.readValue(value.substring(value.indexOf(' ') + 1), VersionInfo.class);
  }

  /** Throws status 409 if the request with this id had another body, and so was another one. */
  void checkBody(long requestId, long bodyChecksum) throws HttpError {
    String prefix = requestId + " ";
    if (cluster.readLocalValues(CHECKSUM_PREFIX).values().stream()
        .anyMatch(value -> value.startsWith(prefix) && !value.equals(prefix + bodyChecksum))) {
      throw new HttpError(
              409, "an earlier push had this request id and another body; use a new id for each")
          .withCode(WriteGuard.REUSED_ID_CODE);
    }
  }

  static void putResult(MapCluster.Table table, VersionInfo info, long bodyChecksum) {
    int index = Integer.parseInt(Objects.requireNonNullElse(table.getValue(NEXT_INDEX_KEY), "0"));
    table.putValue(RESULT_PREFIX + index, info.requestId() + " " + Json.toText(info));
    table.putValue(CHECKSUM_PREFIX + index, info.requestId() + " " + bodyChecksum);
    table.putValue(NEXT_INDEX_KEY, Integer.toString((index + 1) % RETAINED_COUNT));
  }
}
