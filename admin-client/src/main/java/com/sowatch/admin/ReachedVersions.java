package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a cluster has given to clients, with a tracker's MAC. Trackers that have lost
 * them must exceed them, whatever their clocks say.
 *
 * @param policyPosition see {@link PolicyUpdate}; null from a tracker of release 0.4.0. Not signed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ReachedVersions(
    long mapVersion, long routingVersion, String signature, @Nullable String policyPosition) {
  public ReachedVersions {
    if (signature == null) {
      throw new IllegalArgumentException("signature is required");
    }
  }

  public ReachedVersions(long mapVersion, long routingVersion, String signature) {
    this(mapVersion, routingVersion, signature, null);
  }

  /** Returns whether either version is higher than in {@code other}. */
  public boolean exceeds(ReachedVersions other) {
    return mapVersion > other.mapVersion || routingVersion > other.routingVersion;
  }
}
