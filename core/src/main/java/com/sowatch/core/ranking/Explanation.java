package com.sowatch.core.ranking;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.sowatch.protocol.Reachability;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sources that ranking would consider for a viewer, best first. Nothing is reserved.
 *
 * @param freeRangeCount the title's piece ranges at peers that have a free slot
 */
public record Explanation(
    long mapVersion, String viewerGroup, int freeRangeCount, List<Candidate> candidates) {
  /** A source with its map cost and its score, in which lower is better. */
  public record Candidate(
      @JsonFormat(shape = JsonFormat.Shape.STRING) long sourceId,
      boolean isServer,
      String group,
      float cost,
      float score,
      int endPiece,
      int freeSlotCount,
      int loadPercent,
      @Nullable Reachability reachability) {}
}
