package com.sowatch.lab.check;

import com.sowatch.lab.workload.PeerIds;
import java.util.Collections;
import java.util.List;

/** A period in which viewers at {@code locations}, in ascending order, cannot reach a server. */
public record ViewerPartition(List<Integer> locations, long startMs, long endMs) {
  boolean containsViewer(long viewerId) {
    return Collections.binarySearch(locations, PeerIds.getLocation(viewerId)) >= 0;
  }
}
