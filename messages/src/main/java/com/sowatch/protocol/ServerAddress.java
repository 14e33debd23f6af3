package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/** A server that a viewer may ask directly when no list arrives in time. */
public record ServerAddress(
    long serverId,
    Endpoint endpoint,
    @OptionalField(omitsDefault = true) @Nullable KeyFingerprint keyFingerprint) {
  public ServerAddress(long serverId, Endpoint endpoint) {
    this(serverId, endpoint, null);
  }
}
