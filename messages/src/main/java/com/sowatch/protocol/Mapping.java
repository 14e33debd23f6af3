package com.sowatch.protocol;

/**
 * The origin of a datagram, as the tracker saw it.
 *
 * @param cookie sent only to {@code endpoint}, so echoing it proves return routability
 */
public record Mapping(Endpoint endpoint, long cookie) {}
