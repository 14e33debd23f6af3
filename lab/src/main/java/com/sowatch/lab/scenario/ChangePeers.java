package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import com.sowatch.core.PeerPolicy;
import java.time.Duration;

/** The operator's {@code policy peers} and {@code policy rollout}, also during the warm-up. */
public record ChangePeers(
    @Range(min = -86_400) Duration at,
    @Default("true") boolean enabled,
    @Default("100") @Range(max = 100) int rolloutPercent)
    implements TimelineEvent {
  private static final int CUTOFF_MS = 20_000;

  /** Returns whether a policy of the last 20 s allows the three parties of a transfer. */
  public static boolean allowsPeers(
      Scenario scenario, long nowMs, long viewerId, long sourceId, long relayId) {
    boolean isAllowed = true;
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ChangePeers change && scenario.getStartMs(event) <= nowMs) {
        PeerPolicy policy = change.createPolicy();
        isAllowed =
            (isAllowed && nowMs < scenario.getStartMs(event) + CUTOFF_MS)
                || (policy.allowsViewer(viewerId)
                    && policy.allowsViewer(sourceId)
                    && policy.allowsViewer(relayId));
      }
    }
    return isAllowed;
  }

  public PeerPolicy createPolicy() {
    return new PeerPolicy(enabled, rolloutPercent);
  }
}
