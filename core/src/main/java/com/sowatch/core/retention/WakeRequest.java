package com.sowatch.core.retention;

/**
 * Asks the shard that gets a peer's heartbeats to tell the peer that another shard has a use for
 * it. That one cannot, because the peer's NAT no longer admits it. A request may be lost.
 */
public record WakeRequest(long peerId, int wakeShardId, int wakingShardId) {}
