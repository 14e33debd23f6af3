package com.sowatch.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** A server that a viewer may ask directly when no list arrives in time. */
public record ServerAddress(
    long serverId,
    Endpoint endpoint,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeyFingerprint keyFingerprint) {
  public ServerAddress(long serverId, Endpoint endpoint) {
    this(serverId, endpoint, null);
  }
}
