package com.sowatch.protocol;

/** A viewer's accusation. A shard counts it only if it assigned that source to the viewer. */
public record SourceFailure(long sourceId, FailureKind kind) {}
