package com.sowatch.replication.raft;

import com.sowatch.replication.HostSettings;
import com.sowatch.replication.transport.Transport;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/**
 * What the replicas of one host share.
 *
 * @param workers runs anything that may block; each submitter bounds its own number of tasks
 * @param snapshotWriter has one thread, so that snapshots do not compete for the disk
 */
public record HostContext(
    HostSettings settings,
    Transport transport,
    ExecutorService workers,
    Executor snapshotWriter,
    LogWriter logWriter,
    CatchUpThrottle catchUpThrottle,
    SnapshotUploads snapshotUploads) {}
