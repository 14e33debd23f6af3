package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The only message from a tracker. It has an acknowledgement, a refusal, or both: then the reports
 * were stored and only the list was refused.
 *
 * @param route for this shard, a newer route or a leader hint; for another shard, a redirect of the
 *     viewer's swarm
 */
public record Reply(
    int shardId,
    long incarnation,
    long sequence,
    @Nullable Acknowledgement acknowledgement,
    @Nullable SourceList list,
    @Nullable Refusal refusal,
    @Nullable Route route) {
  public Reply {
    if (acknowledgement == null && (refusal == null || list != null)) {
      throw new IllegalArgumentException(
          "a reply without acknowledgement must have a refusal and no list");
    }
  }

  /** Returns a reply that says that nothing in {@code exchange} was applied. */
  public static Reply refuse(Exchange exchange, Refusal refusal, @Nullable Route route) {
    return new Reply(
        exchange.shardId(),
        exchange.incarnation(),
        exchange.sequence(),
        null,
        null,
        refusal,
        route);
  }
}
