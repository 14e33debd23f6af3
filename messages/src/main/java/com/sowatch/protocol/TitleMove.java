package com.sowatch.protocol;

/** Tells a peer to register a cached title with {@code shardId}, which hosts its viewers nearby. */
public record TitleMove(int titleId, int shardId) {
  public TitleMove {
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("shardId", shardId, 0, Limits.MAX_SHARD_COUNT - 1);
  }
}
