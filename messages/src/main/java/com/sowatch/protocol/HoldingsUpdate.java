package com.sowatch.protocol;

import java.util.List;

/**
 * The scopes that changed between two holdings sequence numbers. A shard applies it if its stored
 * number is at least {@code baseSequence} and below {@code sequence}, so replays change nothing.
 *
 * @param baseSequence the last number that the shard acknowledged; 0 replaces all holdings
 * @param isComplete false if later changes did not fit; the source is not listed until they arrive
 */
public record HoldingsUpdate(
    long baseSequence, long sequence, boolean isComplete, List<Holding> holdings) {
  public HoldingsUpdate {
    Arguments.checkRange("baseSequence", baseSequence, 0, sequence);
  }
}
