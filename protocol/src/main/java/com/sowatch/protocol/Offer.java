package com.sowatch.protocol;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * The part of an exchange that a client sends as a source.
 *
 * @param port the source's HTTP port; the host is always the sender's verified address
 * @param budget the shard may grant a lease while fewer than this many are charged to the source
 * @param leaseLimit the shard replaces, and does not renew, leases beyond this many
 * @param loadPercent how busy the source is apart from its leases
 * @param clockMs the source's monotonic time, on which its tickets expire
 * @param alternateEndpoint where a dual-stack server listens in the other address family
 */
public record Offer(
    int port,
    int budget,
    int leaseLimit,
    int loadPercent,
    long clockMs,
    HoldingsUpdate update,
    @JsonSetter(nulls = Nulls.SET) @Nullable Endpoint alternateEndpoint) {
  public Offer {
    Arguments.checkRange("port", port, 1, 65_535);
    Arguments.checkRange("leaseLimit", leaseLimit, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("budget", budget, 0, leaseLimit);
    Arguments.checkRange("loadPercent", loadPercent, 0, 100);
    if (alternateEndpoint != null) {
      Arguments.checkRange("port of alternateEndpoint", alternateEndpoint.port(), 1, 65_535);
    }
  }

  /** Creates the offer of a source with one address. */
  public Offer(
      int port, int budget, int leaseLimit, int loadPercent, long clockMs, HoldingsUpdate update) {
    this(port, budget, leaseLimit, loadPercent, clockMs, update, null);
  }

  public Offer withAlternateEndpoint(@Nullable Endpoint endpoint) {
    return new Offer(port, budget, leaseLimit, loadPercent, clockMs, update, endpoint);
  }
}
