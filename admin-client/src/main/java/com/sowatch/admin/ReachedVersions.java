package com.sowatch.admin;

/**
 * The versions that a cluster has given to clients, with a tracker's MAC. Trackers that have lost
 * them must exceed them, whatever their clocks say.
 */
public record ReachedVersions(long mapVersion, long routingVersion, String signature) {
  public ReachedVersions {
    if (signature == null) {
      throw new IllegalArgumentException("signature is required");
    }
  }

  /** Returns whether either version is above that of {@code other}. */
  public boolean exceeds(ReachedVersions other) {
    return mapVersion > other.mapVersion || routingVersion > other.routingVersion;
  }
}
