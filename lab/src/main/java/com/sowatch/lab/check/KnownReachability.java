package com.sowatch.lab.check;

import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Reachability;
import org.jspecify.annotations.Nullable;

/** The class that a source has last reported, and the shards that have acknowledged it. */
final class KnownReachability {
  private Reachability reachability = Reachability.UNKNOWN;

  /** Only shards 0 to 63 are checked. */
  private long shardMask;

  private long acknowledgedMs;

  static Reachability getExpectedClass(RouterKind kind) {
    return switch (kind) {
      case OPEN -> Reachability.OPEN;
      case INDEPENDENT_MAPPING, ACCEPTING_INPUT -> Reachability.INDEPENDENT_MAPPING;
      case DEPENDENT_MAPPING -> Reachability.DEPENDENT_MAPPING;
      case UDP_BLOCKED -> Reachability.UDP_BLOCKED;
    };
  }

  void onSent(Reachability sent) {
    if (sent != reachability) {
      reachability = sent;
      shardMask = 0;
    }
  }

  void onAcknowledged(int shardId, Reachability acknowledged, long nowMs) {
    if (acknowledged == reachability && shardId < Long.SIZE) {
      shardMask |= 1L << shardId;
      acknowledgedMs = nowMs;
    }
  }

  /** Returns why the shard knew that the lease's viewer cannot reach the source, or null. */
  @Nullable String findConflict(Observation.LeaseGranted grant) {
    boolean isKnown =
        grant.shardId() < Long.SIZE
            && (shardMask >>> grant.shardId() & 1) != 0
            && acknowledgedMs < grant.firstSentMs();
    return isKnown && !canServe(grant.viewerReachability())
        ? "shard %d named source %d, which is %s, to viewer %d, which is %s"
            .formatted(
                grant.shardId(),
                grant.sourceId(),
                reachability,
                grant.viewerId(),
                grant.viewerReachability())
        : null;
  }

  private boolean canServe(Reachability viewer) {
    return reachability.isBrowser() == viewer.isBrowser()
        && viewer != Reachability.SERVERS_ONLY
        && assumeKind(reachability).canServe(assumeKind(viewer));
  }

  /** An unclassified peer may be open, which rules out no pair. */
  private static RouterKind assumeKind(Reachability reported) {
    return switch (reported) {
      case UNKNOWN, OPEN -> RouterKind.OPEN;
      case INDEPENDENT_MAPPING, WEBRTC -> RouterKind.INDEPENDENT_MAPPING;
      case DEPENDENT_MAPPING -> RouterKind.DEPENDENT_MAPPING;
      case UDP_BLOCKED, SERVERS_ONLY -> RouterKind.UDP_BLOCKED;
    };
  }
}
