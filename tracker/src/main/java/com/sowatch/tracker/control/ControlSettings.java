package com.sowatch.tracker.control;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/**
 * The settings of a {@link ControlPlane}.
 *
 * @param self this node's advertised addresses
 * @param seedIds the founders, or some members of a running cluster
 * @param shardCount used once, when the cluster is founded
 * @param replacementTimeout how long a node may be unreachable before its replicas are rebuilt
 */
public record ControlSettings(
    TrackerNode self,
    Set<Integer> seedIds,
    Path copyFile,
    int shardCount,
    Duration replacementTimeout,
    Duration electionTimeout) {}
