package com.sowatch.admin;

/**
 * The latest writes to the policy, which followers keep so that their loss is noticed. Times are
 * Unix times in milliseconds, or 0 if there was no such write.
 *
 * @param timeMs of the latest write to any lever
 * @param peersTimeMs of the write that set {@code arePeersEnabled}
 * @param rolloutTimeMs of the write that set {@code rolloutPercent}
 */
public record PolicyWrites(
    long timeMs,
    long peersTimeMs,
    boolean arePeersEnabled,
    long rolloutTimeMs,
    int rolloutPercent) {
  public static final PolicyWrites NONE = new PolicyWrites(0, 0, true, 0, 100);

  /** Returns the later write of each kind. */
  public PolicyWrites mergeWith(PolicyWrites other) {
    PolicyWrites peers = other.peersTimeMs > peersTimeMs ? other : this;
    PolicyWrites rollout = other.rolloutTimeMs > rolloutTimeMs ? other : this;
    return new PolicyWrites(
        Math.max(timeMs, other.timeMs),
        peers.peersTimeMs,
        peers.arePeersEnabled,
        rollout.rolloutTimeMs,
        rollout.rolloutPercent);
  }

  /** Returns whether any write is later than its kind in {@code other}. */
  public boolean exceeds(PolicyWrites other) {
    return !other.mergeWith(this).equals(other);
  }
}
