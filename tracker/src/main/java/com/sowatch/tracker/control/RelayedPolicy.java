package com.sowatch.tracker.control;

import com.sowatch.core.ShardPolicy;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A committed policy that an operator's command has brought to a tracker that is cut off from the
 * control group. It is kept in memory until the tracker's copy catches up. Thread-safe.
 */
public final class RelayedPolicy {
  private @Nullable Version version;
  private long receivedNs;

  /** A policy, and the revision of the control table that wrote it. */
  public record Version(Long revision, ShardPolicy policy) {
    public Version {
      if (revision == null || policy == null) {
        throw new IllegalArgumentException("revision and policy are required");
      }
    }
  }

  /** Ignores a version that arrives after a later one. */
  public synchronized void acceptVersion(Version newVersion) {
    if (version == null || newVersion.revision > version.revision) {
      version = newVersion;
      receivedNs = System.nanoTime();
    }
  }

  /** Returns the policy to enforce. Read {@code stored} after the copy's revision and age. */
  synchronized ShardPolicy selectPolicy(long copyRevision, long copyAgeMs, ShardPolicy stored) {
    // After a rollback, a confirmed copy can have a lower revision.
    if (version != null
        && (copyRevision >= version.revision
            || copyAgeMs < TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - receivedNs))) {
      version = null;
    }
    return version == null ? stored : version.policy;
  }
}
