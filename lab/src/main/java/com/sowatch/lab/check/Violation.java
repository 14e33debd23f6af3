package com.sowatch.lab.check;

/** One breach of a promise, at {@code timeMs} after the start of the run. */
public record Violation(Promise promise, long timeMs, String description) {}
