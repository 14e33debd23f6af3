package com.sowatch.core;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.ImmutableSet;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.ViewerIds;
import java.util.Objects;
import java.util.Set;

/**
 * Which viewers may fetch from peers and upload to them.
 *
 * @param isEnabled false stops all peer traffic, and keeps the other settings
 * @param rolloutPercent the share of subjects in the cohort. A larger cohort includes a smaller one
 * @param serverOnlyTitles by name, so that the setting also covers a title's replacement
 * @param serverOnlyTitleIds the ids that those names have had, which each tracker looks up
 */
public record PeerPolicy(
    boolean isEnabled,
    int rolloutPercent,
    Set<String> serverOnlyTitles,
    @JsonIgnore Set<Integer> serverOnlyTitleIds) {
  public static final PeerPolicy DEFAULT = new PeerPolicy(true, 100);

  /** Makes the cohort independent of other samples of the same ids. */
  private static final long COHORT_SALT = 0x726f6c6c6f7574L;

  public PeerPolicy {
    Arguments.checkRange("rollout_percent", rolloutPercent, 0, 100);
    serverOnlyTitles = Set.copyOf(serverOnlyTitles);
    serverOnlyTitleIds =
        ImmutableSet.copyOf(Objects.requireNonNullElse(serverOnlyTitleIds, Set.of()));
  }

  public PeerPolicy(boolean isEnabled, int rolloutPercent) {
    this(isEnabled, rolloutPercent, Set.of(), Set.of());
  }

  /** Returns whether the viewer is in the cohort, also while peers are off. */
  public boolean isInCohort(long peerId) {
    return rolloutPercent == 100
        || Math.floorMod(Hashing.mixBits(ViewerIds.getSubjectKey(peerId) ^ COHORT_SALT), 100)
            < rolloutPercent;
  }

  public boolean allowsViewer(long peerId) {
    return isEnabled && isInCohort(peerId);
  }

  public boolean allowsTitle(int titleId) {
    return serverOnlyTitleIds.isEmpty() || !serverOnlyTitleIds.contains(titleId);
  }

  /** Returns the share of subjects that may use peers at present. */
  public int computeAllowedPercent() {
    return isEnabled ? rolloutPercent : 0;
  }

  public PeerPolicy withServerOnlyTitleIds(Set<Integer> titleIds) {
    return new PeerPolicy(isEnabled, rolloutPercent, serverOnlyTitles, titleIds);
  }
}
