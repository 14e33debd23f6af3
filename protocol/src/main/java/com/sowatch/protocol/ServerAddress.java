package com.sowatch.protocol;

/** A server that a viewer may ask directly when no list arrives in time. */
public record ServerAddress(long serverId, Endpoint endpoint) {}
