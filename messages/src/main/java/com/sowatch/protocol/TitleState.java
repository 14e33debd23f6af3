package com.sowatch.protocol;

/**
 * Whether a title may be delivered, as of one {@code version} of its catalogue record. With a
 * negative id, whether the viewers with one subject hash may be served, as of one write of the
 * revocations; the id is that hash's complement.
 */
public record TitleState(int titleId, long version, boolean isAvailable) {}
