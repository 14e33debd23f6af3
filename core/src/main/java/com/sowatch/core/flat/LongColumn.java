package com.sowatch.core.flat;

/** The two cells from {@code offset}. */
public record LongColumn(int offset, long defaultValue) {}
