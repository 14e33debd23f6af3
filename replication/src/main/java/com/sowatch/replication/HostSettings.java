package com.sowatch.replication;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of a {@link ReplicationHost}.
 *
 * @param clusterId 1 to 64 letters, digits, '-' or '_'; the data directory is bound to it
 * @param nodeId at least 0; the data directory is bound to it
 * @param dataDirectory created if missing, and used by nothing else
 * @param bindAddress port 0 picks a free port
 * @param electionTimeout a follower starts an election after 0.4 to 0.6 times this much silence, or
 *     after twice as much if the leader still accepts connections
 * @param snapshotThresholdBytes a replica takes a snapshot after about this many bytes of entries,
 *     or after four times the size of its last snapshot if that is larger
 */
public record HostSettings(
    String clusterId,
    int nodeId,
    Path dataDirectory,
    InetSocketAddress bindAddress,
    ClusterIdentity identity,
    AddressResolver resolver,
    Duration electionTimeout,
    long snapshotThresholdBytes) {
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofMillis(500);
  public static final long DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 16 << 20;

  /** Rejects a value outside its documented range. */
  public HostSettings {
    if (!clusterId.matches("[A-Za-z0-9_-]{1,64}")) {
      throw new IllegalArgumentException("clusterId must be 1 to 64 letters, digits, '-' or '_'");
    }
    if (nodeId < 0) {
      throw new IllegalArgumentException("nodeId must not be negative: " + nodeId);
    }
    if (electionTimeout.toMillis() < 50 || snapshotThresholdBytes <= 0) {
      throw new IllegalArgumentException(
          "electionTimeout must be at least 50 ms, and snapshotThresholdBytes positive");
    }
  }
}
