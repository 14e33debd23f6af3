package com.sowatch.lab.baseline;

import com.sowatch.client.logic.Source;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;

/**
 * A source as a baseline's list names it.
 *
 * @param pieces what a peer last announced of one title; unused for a server
 */
public record Listing(long sourceId, Endpoint endpoint, Reachability reachability, RangeSet pieces)
    implements Source.Listed {
  @Override
  public long getSourceId() {
    return sourceId;
  }

  @Override
  public Endpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public boolean isServer() {
    return PeerIds.isServer(sourceId);
  }

  /** Returns whether the peer holds any piece from {@code start} to {@code end}, exclusive. */
  boolean holdsAnyPiece(int start, int end) {
    for (int range = 0; range < pieces.getRangeCount(); range++) {
      if (pieces.getStart(range) < end && start < pieces.getEnd(range)) {
        return true;
      }
    }
    return false;
  }
}
