package com.sowatch.core.flat;

/** A time within {@link Rows#TIME_RANGE_MS} of the present, or by default {@link Rows#NEVER}. */
public record TimeColumn(int offset) {}
