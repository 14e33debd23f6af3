package com.sowatch.core.flat;

/**
 * Bits of the cell at {@code offset} that store a value minus {@code min}, which is its default.
 */
public record IntColumn(int offset, int shift, int mask, int min) {}
