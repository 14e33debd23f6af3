package com.sowatch.protocol;

/** The new {@link Assignment#endPiece} of a lease whose source is live. It does not renew it. */
public record RangeExtension(long leaseId, int endPiece) {}
