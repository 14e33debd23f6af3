package com.sowatch.tracker.control;

import com.sowatch.protocol.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * The settings of a {@link ControlPlane}.
 *
 * @param self this node's advertised addresses
 * @param seeds replication addresses by node id: the founders, or some members of a running cluster
 * @param shardCount used once, when the cluster is founded
 * @param replacementTimeout how long a node may be unreachable before its replicas are rebuilt
 */
public record ControlSettings(
    TrackerNode self,
    Map<Integer, Endpoint> seeds,
    Path copyFile,
    int shardCount,
    Duration replacementTimeout) {}
