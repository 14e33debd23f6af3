package com.sowatch.core.flat;

/** One bit of the cell at {@code offset}, false by default. */
public record FlagColumn(int offset, int mask) {}
