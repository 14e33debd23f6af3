package com.sowatch.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard suggests for a peer's cache. No guarantee depends on it.
 *
 * @param wakeShardId a shard in which the peer is dormant, and which now has a use for it
 * @param copyOrder for a copier, a range that it should fetch from peers in its ISP
 * @param titleMove only for a peer that declares {@link Capabilities#TITLE_MOVES}
 */
public record CacheAdvice(
    @OptionalField @Nullable Integer wakeShardId,
    List<RetentionValue> retentionValues,
    @OptionalField @Nullable RetentionValue copyOrder,
    @OptionalField @Nullable TitleMove titleMove) {
  /** Keeps the reply within the amplification limit of the shortest exchange with an offer. */
  public static final int MAX_VALUE_COUNT = 12;

  public CacheAdvice {
    if (wakeShardId != null) {
      Arguments.checkRange("wakeShardId", wakeShardId, 0, Limits.MAX_SHARD_COUNT - 1);
    }
    Arguments.checkRange(
        "retention value count",
        retentionValues.size(),
        0,
        copyOrder == null ? MAX_VALUE_COUNT : 0);
  }

  public CacheAdvice(
      @Nullable Integer wakeShardId,
      List<RetentionValue> retentionValues,
      @Nullable RetentionValue copyOrder) {
    this(wakeShardId, retentionValues, copyOrder, null);
  }
}
