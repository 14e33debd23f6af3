package com.sowatch.lab.check;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Checks that a viewer gets its piece while a reachable server that holds it has a free slot. */
final class StarvationChecker {
  /** No byte for this long after a piece's deadline means that the viewer is not getting it. */
  static final int STARVATION_MS = 10_000;

  /**
   * After its deadline, a viewer received no byte of a piece from {@code startMs} to {@code endMs}.
   */
  record Starvation(long viewerId, int titleId, int piece, long startMs, long endMs) {}

  /** The titles of a server, and the seconds throughout which it had a free slot, as bit sets. */
  @SuppressWarnings("ArrayRecordComponent") // Only stored and read; never compared.
  record Availability(
      long serverId, byte[] titleIds, byte[] seconds, List<ViewerPartition> partitions) {}

  private record Server(
      long id, BitSet titleIds, BitSet freeSeconds, List<ViewerPartition> partitions) {
    boolean couldServe(Starvation starvation) {
      if (!titleIds.get(starvation.titleId())) {
        return false;
      }
      BitSet seconds = (BitSet) freeSeconds.clone();
      for (ViewerPartition partition : partitions) {
        if (partition.containsViewer(starvation.viewerId())) {
          seconds.clear(
              (int) (partition.startMs() / 1_000), (int) Math.ceilDiv(partition.endMs(), 1_000));
        }
      }
      int start = seconds.nextSetBit((int) Math.ceilDiv(starvation.startMs(), 1_000));
      while (start >= 0 && start * 1_000L + STARVATION_MS <= starvation.endMs()) {
        int end = seconds.nextClearBit(start);
        if ((end - start) * 1_000L >= STARVATION_MS) {
          return true;
        }
        start = seconds.nextSetBit(end);
      }
      return false;
    }
  }

  private StarvationChecker() {}

  static void checkStarvations(Measurements measurements) {
    List<Server> servers =
        measurements.availabilities.stream()
            .map(a ->
                new Server(
                    a.serverId(),
                    BitSet.valueOf(a.titleIds()),
                    BitSet.valueOf(a.seconds()),
                    a.partitions()))
            .sorted(Comparator.comparingLong(Server::id))
            .toList();
    for (Starvation starvation : measurements.starvations) {
      servers.stream()
          .filter(server -> server.couldServe(starvation))
          .findFirst()
          .ifPresent(server ->
              measurements.recordViolation(
                  Promise.LIVE_SOURCE,
                  starvation.startMs(),
                  ("viewer %d got no delivery of piece %d of title %d until %d ms, while server %d"
                          + " held the title and had a free slot")
                      .formatted(
                          starvation.viewerId(),
                          starvation.piece(),
                          starvation.titleId(),
                          starvation.endMs(),
                          server.id())));
    }
  }
}
