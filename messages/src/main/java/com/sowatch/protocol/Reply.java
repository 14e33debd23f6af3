package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The answer to an exchange. It has an acknowledgement, a refusal, or both: then the reports were
 * stored and only the list was refused.
 *
 * @param route for this shard, a newer route or a leader hint; for another shard, a redirect of the
 *     viewer's swarm
 * @param paceMs the client sends this shard nothing but a leave notice for this long; 0 unless the
 *     tracker is overloaded
 * @param isCatalogueStale whether the tracker may have missed a withdrawal, so that this reply does
 *     not show that the title of the exchange's pass is still available
 */
public record Reply(
    int shardId,
    long incarnation,
    long sequence,
    @Nullable Acknowledgement acknowledgement,
    @Nullable SourceList list,
    @Nullable Refusal refusal,
    @Nullable Route route,
    @OptionalField(omitsDefault = true) int paceMs,
    @OptionalField @Nullable CacheAdvice cacheAdvice,
    @OptionalField(omitsDefault = true) boolean isCatalogueStale)
    implements TrackerMessage {
  public Reply {
    Arguments.checkRange("paceMs", paceMs, 0, 65_535);
    if (acknowledgement == null && (refusal == null || list != null)) {
      throw new IllegalArgumentException(
          "a reply without acknowledgement must have a refusal and no list");
    }
    if (list != null && acknowledgement != null && !acknowledgement.extensions().isEmpty()) {
      throw new IllegalArgumentException("a reply with a list must have no extensions");
    }
  }

  public Reply(
      int shardId,
      long incarnation,
      long sequence,
      @Nullable Acknowledgement acknowledgement,
      @Nullable SourceList list,
      @Nullable Refusal refusal,
      @Nullable Route route) {
    this(shardId, incarnation, sequence, acknowledgement, list, refusal, route, 0);
  }

  public Reply(
      int shardId,
      long incarnation,
      long sequence,
      @Nullable Acknowledgement acknowledgement,
      @Nullable SourceList list,
      @Nullable Refusal refusal,
      @Nullable Route route,
      int paceMs) {
    this(
        shardId, incarnation, sequence, acknowledgement, list, refusal, route, paceMs, null, false);
  }

  public Reply(
      int shardId,
      long incarnation,
      long sequence,
      @Nullable Acknowledgement acknowledgement,
      @Nullable SourceList list,
      @Nullable Refusal refusal,
      @Nullable Route route,
      int paceMs,
      @Nullable CacheAdvice cacheAdvice) {
    this(
        shardId,
        incarnation,
        sequence,
        acknowledgement,
        list,
        refusal,
        route,
        paceMs,
        cacheAdvice,
        false);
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

  public Reply withPace(int newPaceMs) {
    return new Reply(
        shardId,
        incarnation,
        sequence,
        acknowledgement,
        list,
        refusal,
        route,
        newPaceMs,
        cacheAdvice,
        isCatalogueStale);
  }

  public Reply withCacheAdvice(CacheAdvice newCacheAdvice) {
    return new Reply(
        shardId,
        incarnation,
        sequence,
        acknowledgement,
        list,
        refusal,
        route,
        paceMs,
        newCacheAdvice,
        isCatalogueStale);
  }

  public Reply withStaleCatalogue() {
    return new Reply(
        shardId,
        incarnation,
        sequence,
        acknowledgement,
        list,
        refusal,
        route,
        paceMs,
        cacheAdvice,
        true);
  }

  Reply withRoute(Route newRoute) {
    return new Reply(
        shardId,
        incarnation,
        sequence,
        acknowledgement,
        list,
        refusal,
        newRoute,
        paceMs,
        cacheAdvice,
        isCatalogueStale);
  }
}
