package com.sowatch.admin;

/**
 * A write to the policy or a revocation that a follower has and the trackers lack.
 *
 * @param command repeats it
 * @param isInForce whether it applies until the operator decides, because it restricts peers
 */
public record LostWrite(String command, Kind kind, boolean isInForce) {
  public static final String PATH = "/v1/policy/lost-writes";

  /** What the trackers know of the write's origin. An import adopts only {@link #LOST}. */
  public enum Kind {
    /** These trackers can have lost it. */
    LOST,
    /** The trackers have a write to its subject that may be the later one. */
    CONFLICT,
    /** A cluster wrote it that these trackers cannot have replaced, such as a test cluster. */
    OTHER_CLUSTER,
    /** It has another {@code cluster_id}, a removed key or a forged signature. */
    UNVERIFIED
  }
}
