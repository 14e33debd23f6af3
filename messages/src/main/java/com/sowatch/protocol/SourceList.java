package com.sowatch.protocol;

import java.util.List;

/**
 * The viewer's sources from now on. It grants or renews each lease that it names for {@link
 * Timing#LEASE_MS}, and replaces the shard's previous list.
 */
public record SourceList(
    long mapVersion, int titleId, int firstPiece, List<Assignment> assignments) {
  public SourceList {
    Arguments.checkRange("assignment count", assignments.size(), 1, Limits.MAX_LIST_SIZE);
  }
}
