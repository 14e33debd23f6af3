package com.sowatch.protocol;

/** Whether a title may be delivered, as of one {@code version} of its catalogue record. */
public record TitleState(int titleId, long version, boolean isAvailable) {}
