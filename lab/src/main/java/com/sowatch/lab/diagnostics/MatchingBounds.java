package com.sowatch.lab.diagnostics;

import java.util.List;

/**
 * What no assignment of one slot to each viewer can go below, at one instant. Shares are of all
 * viewers, and NaN if there are none.
 */
public record MatchingBounds(double serverShare, double deliveryCost) {
  /**
   * A byte costs 1 unless a peer in the viewer's ISP sends it, and 1 more if a server outside that
   * ISP does. Each term is minimized by itself, so their sum is a bound and may not be attainable.
   */
  public static MatchingBounds computeBounds(List<SupplySnapshot> snapshots) {
    double viewerCount = snapshots.stream().mapToInt(snapshot -> snapshot.viewerCount).sum();
    int withoutPeerCount =
        SlotMatching.countUnmatchedDemands(snapshots, snapshot -> snapshot.demandKeys, false);
    int withoutLocalPeerCount =
        SlotMatching.countUnmatchedDemands(snapshots, snapshot -> snapshot.demandKeys, true);
    int onRemoteServerCount =
        SlotMatching.countUnmatchedDemands(
            snapshots, snapshot -> snapshot.demandKeysWithoutLocalServer, false);
    return new MatchingBounds(
        withoutPeerCount / viewerCount,
        (withoutLocalPeerCount + onRemoteServerCount) / viewerCount);
  }
}
