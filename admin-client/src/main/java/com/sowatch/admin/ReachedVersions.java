package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a cluster has given to clients, with a tracker's MAC. Trackers that have lost
 * them must exceed them, whatever their clocks say.
 *
 * @param foundingTimeMs the Unix time at which the signing cluster was founded, if it has that
 * @param policySignature the MAC of {@code policyWrites}, {@code foundingTimeMs} and the cluster
 *     id. Earlier releases omit all three
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ReachedVersions(
    long mapVersion,
    long routingVersion,
    String signature,
    @Nullable PolicyWrites policyWrites,
    @Nullable Long foundingTimeMs,
    @Nullable String policySignature) {
  public ReachedVersions {
    if (signature == null) {
      throw new IllegalArgumentException("signature is required");
    }
  }

  public ReachedVersions(long mapVersion, long routingVersion, String signature) {
    this(mapVersion, routingVersion, signature, null, null, null);
  }

  /** Returns whether either version, or a write to the policy, is later than in {@code other}. */
  public boolean exceeds(ReachedVersions other) {
    return mapVersion > other.mapVersion
        || routingVersion > other.routingVersion
        || (policyWrites != null
            && policyWrites.exceeds(
                Objects.requireNonNullElse(other.policyWrites, PolicyWrites.NONE)));
  }
}
