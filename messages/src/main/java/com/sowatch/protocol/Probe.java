package com.sowatch.protocol;

/**
 * Asks a tracker for a {@link Reflection}, as a STUN binding request does.
 *
 * @param isFilterTest also asks for a second one, from a port that no client sends to
 */
public record Probe(long id, boolean isFilterTest) {}
