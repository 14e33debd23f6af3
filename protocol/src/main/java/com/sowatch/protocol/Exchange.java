package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The only message from a viewer or a server to a shard. It states the sender's current condition,
 * so a lost one is made good by the next. A retransmission is an equal exchange.
 *
 * @param incarnation random for each start of the sender's process
 * @param sequence increases with each distinct exchange of an incarnation, across all shards
 * @param routingVersion the version of the sender's route to this shard
 * @param auditFirstScope for {@link Purpose#AUDIT}, the lowest scope to return
 */
public record Exchange(
    int shardId,
    long incarnation,
    long sequence,
    Purpose purpose,
    Stamp echo,
    long routingVersion,
    @Nullable Offer offer,
    @Nullable Demand demand,
    Usage usage,
    int auditFirstScope) {
  public Exchange {
    Arguments.checkRange("shardId", shardId, 0, Limits.MAX_SHARD_COUNT - 1);
    Arguments.checkRange("sequence", sequence, 1, Long.MAX_VALUE);
    Arguments.checkRange("auditFirstScope", auditFirstScope, 0, Limits.MAX_TITLE_ID);
    if (purpose.isListRequest() && demand == null) {
      throw new IllegalArgumentException("purpose " + purpose + " requires a demand");
    }
  }
}
