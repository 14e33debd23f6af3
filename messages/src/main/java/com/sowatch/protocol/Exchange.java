package com.sowatch.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The message from a viewer or a server to a shard. It states the sender's current condition, so a
 * lost one is made good by the next. A retransmission differs at most in {@code isRetry}.
 *
 * @param incarnation random for each start of the sender's process
 * @param sequence increases with each distinct exchange of an incarnation, across all shards
 * @param routingVersion the version of the sender's route to this shard
 * @param auditFirstScope for {@link Purpose#AUDIT}, the lowest scope to return
 * @param isRetry whether a datagram to this tracker was lost since the shard last answered. The
 *     share of such exchanges shows a tracker the loss in front of its socket
 * @param wakeShardId if the sender offers only cached titles here, the shard that gets its
 *     heartbeats. It is then dormant whenever its demand weight is 0
 * @param isCopier without a demand, the sender asks for a copy order; with one, it is copying
 * @param capabilities the {@link Capabilities} of the sender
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
    int auditFirstScope,
    @OptionalField(omitsDefault = true) boolean isRetry,
    @OptionalField @Nullable Connectivity connectivity,
    @OptionalField @Nullable Integer wakeShardId,
    @OptionalField(omitsDefault = true) boolean isCopier,
    @OptionalField(omitsDefault = true) int capabilities) {
  public Exchange {
    if (wakeShardId != null) {
      Arguments.checkRange("wakeShardId", wakeShardId, 0, Limits.MAX_SHARD_COUNT - 1);
    }
    Arguments.checkRange("shardId", shardId, 0, Limits.MAX_SHARD_COUNT - 1);
    Arguments.checkRange("sequence", sequence, 1, Long.MAX_VALUE);
    Arguments.checkRange("auditFirstScope", auditFirstScope, 0, Limits.MAX_TITLE_ID);
    if (purpose.isListRequest() && demand == null) {
      throw new IllegalArgumentException("purpose " + purpose + " requires a demand");
    }
  }

  public Exchange(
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
    this(
        shardId,
        incarnation,
        sequence,
        purpose,
        echo,
        routingVersion,
        offer,
        demand,
        usage,
        auditFirstScope,
        false,
        null,
        null,
        false,
        Capabilities.NONE);
  }

  public Exchange(
      int shardId,
      long incarnation,
      long sequence,
      Purpose purpose,
      Stamp echo,
      long routingVersion,
      @Nullable Offer offer,
      @Nullable Demand demand,
      Usage usage,
      int auditFirstScope,
      boolean isRetry,
      @Nullable Connectivity connectivity) {
    this(
        shardId,
        incarnation,
        sequence,
        purpose,
        echo,
        routingVersion,
        offer,
        demand,
        usage,
        auditFirstScope,
        isRetry,
        connectivity,
        null,
        false,
        Capabilities.NONE);
  }

  /** Returns whether the sender has declared {@code capability}, a bit of {@link Capabilities}. */
  public boolean hasCapability(int capability) {
    return (capabilities & capability) != 0;
  }

  public Exchange withCapabilities(int newCapabilities) {
    return newCapabilities == capabilities
        ? this
        : copy(offer, isRetry, connectivity, wakeShardId, isCopier, newCapabilities);
  }

  public Exchange withRetry(boolean newIsRetry) {
    return newIsRetry == isRetry
        ? this
        : copy(offer, newIsRetry, connectivity, wakeShardId, isCopier, capabilities);
  }

  public Exchange withConnectivity(@Nullable Connectivity newConnectivity) {
    return copy(offer, isRetry, newConnectivity, wakeShardId, isCopier, capabilities);
  }

  public Exchange withCacheRole(@Nullable Integer newWakeShardId, boolean newIsCopier) {
    return Objects.equals(newWakeShardId, wakeShardId) && newIsCopier == isCopier
        ? this
        : copy(offer, isRetry, connectivity, newWakeShardId, newIsCopier, capabilities);
  }

  /** Returns this exchange for a retransmission at {@code clockMs}, the source's time. */
  public Exchange withClock(long clockMs) {
    return offer == null
        ? this
        : copy(
            offer.withClock(clockMs), isRetry, connectivity, wakeShardId, isCopier, capabilities);
  }

  private Exchange copy(
      @Nullable Offer newOffer,
      boolean newIsRetry,
      @Nullable Connectivity newConnectivity,
      @Nullable Integer newWakeShardId,
      boolean newIsCopier,
      int newCapabilities) {
    return new Exchange(
        shardId,
        incarnation,
        sequence,
        purpose,
        echo,
        routingVersion,
        newOffer,
        demand,
        usage,
        auditFirstScope,
        newIsRetry,
        newConnectivity,
        newWakeShardId,
        newIsCopier,
        newCapabilities);
  }
}
