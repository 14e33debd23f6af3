package com.sowatch.core.flat;

/** A list of longs, empty by default, whose elements are in a block outside the row. */
public record ListColumn(IntColumn block, IntColumn length) {}
