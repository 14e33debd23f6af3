package com.sowatch.tracker.control;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory.DualStackEndpoint;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member of the cluster.
 *
 * @param zone its failure domain; null if it shares one with no other node
 * @param datagramAddresses one for each serving thread
 * @param alternateAddress that of the first serving thread in the other address family, if any
 */
public record TrackerNode(
    int id,
    State state,
    @Nullable String zone,
    Endpoint replicationAddress,
    List<Endpoint> datagramAddresses,
    @Nullable Endpoint alternateAddress,
    URI adminUrl) {
  /** What the operator has decided for a node. */
  public enum State {
    ACTIVE,
    /** Leads nothing, and keeps only the replicas that no other node can take. */
    DRAINING,
    /** Draining, and removed once it has no replica. */
    REMOVING,
    /** Kept in the layout so that a process with this id cannot join again. */
    REMOVED
  }

  TrackerNode withState(State newState) {
    return new TrackerNode(
        id, newState, zone, replicationAddress, datagramAddresses, alternateAddress, adminUrl);
  }

  int getThreadIndex(int shardId) {
    return shardId % datagramAddresses.size();
  }

  Stream<DualStackEndpoint> streamDualStackEndpoints() {
    Endpoint first = alternateAddress;
    return first == null
        ? Stream.empty()
        : IntStream.range(0, datagramAddresses.size())
            .mapToObj(i ->
                new DualStackEndpoint(datagramAddresses.get(i), first.withPort(first.port() + i)));
  }
}
