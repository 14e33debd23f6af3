package com.sowatch.core.routing;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Hashing;

/**
 * A non-negative key that orders clients by location: the locality code of the client's group, then
 * a hash of its id, which divides a group that is too large.
 */
public final class LocalityKey {
  public static final int BIT_COUNT = 63;

  private LocalityKey() {}

  public static long computeKey(Topology topology, int group, long peerId) {
    return (Integer.toUnsignedLong(topology.getLocalityCode(group)) << 31)
        | (Hashing.mixBits(peerId) >>> 33);
  }

  public static int getLocalityCode(long key) {
    return (int) (key >>> 31);
  }
}
