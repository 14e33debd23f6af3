package com.sowatch.protocol;

/**
 * Tells a client that an exchange would gain something before its heartbeat is due. The fields are
 * those of its latest exchange with the shard, so a duplicate or a replay has no effect.
 */
public record Hint(int shardId, long incarnation, long sequence) implements Notice {}
