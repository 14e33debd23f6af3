package com.sowatch.lab.check;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Counts the lists refused for lack of a source while a server with the title had idle capacity.
 */
final class RefusalAudit {
  /** A server is idle once it has had a free slot throughout this many seconds. */
  static final int IDLE_SECOND_COUNT = 10;

  private record Server(BitSet titleIds, BitSet idleSeconds) {}

  private RefusalAudit() {}

  /** Returns the key under which a refusal at {@code nowMs} is counted. */
  static long createKey(int titleId, long nowMs) {
    return (long) titleId << Integer.SIZE | nowMs / 1_000;
  }

  static void countAvoidableRefusals(Measurements measurements) {
    if (measurements.noSourceCounts.isEmpty()) {
      return;
    }
    List<Server> servers =
        measurements.availabilities.stream()
            .map(server ->
                new Server(
                    BitSet.valueOf(server.titleIds()),
                    findIdleSeconds(BitSet.valueOf(server.seconds()))))
            .filter(server -> !server.idleSeconds().isEmpty())
            .toList();
    for (Map.Entry<Long, Long> entry : measurements.noSourceCounts.entrySet()) {
      int titleId = (int) (entry.getKey() >> Integer.SIZE);
      int second = entry.getKey().intValue();
      if (servers.stream()
          .anyMatch(server -> server.idleSeconds().get(second) && server.titleIds().get(titleId))) {
        measurements.add(Metric.REFUSALS_BESIDE_IDLE_SERVER, second * 1_000L, entry.getValue());
      }
    }
  }

  /** Returns the free seconds that follow {@link #IDLE_SECOND_COUNT} others. */
  private static BitSet findIdleSeconds(BitSet freeSeconds) {
    var idleSeconds = new BitSet();
    for (int start = freeSeconds.nextSetBit(0); start >= 0; ) {
      int end = freeSeconds.nextClearBit(start);
      idleSeconds.set(Math.min(start + IDLE_SECOND_COUNT, end), end);
      start = freeSeconds.nextSetBit(end);
    }
    return idleSeconds;
  }
}
