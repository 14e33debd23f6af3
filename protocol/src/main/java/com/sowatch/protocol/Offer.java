package com.sowatch.protocol;

/**
 * The part of an exchange that a client sends as a source.
 *
 * @param port the source's HTTP port; the host is always the sender's verified address
 * @param budget the shard may grant a lease while fewer than this many are charged to the source
 * @param leaseLimit the shard replaces, and does not renew, leases beyond this many
 * @param loadPercent how busy the source is apart from its leases
 * @param clockMs the source's monotonic time, on which its tickets expire
 */
public record Offer(
    int port, int budget, int leaseLimit, int loadPercent, long clockMs, HoldingsUpdate update) {
  public Offer {
    Arguments.checkRange("port", port, 1, 65_535);
    Arguments.checkRange("leaseLimit", leaseLimit, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("budget", budget, 0, leaseLimit);
    Arguments.checkRange("loadPercent", loadPercent, 0, 100);
  }
}
