package com.sowatch.lab.baseline;

import com.sowatch.client.logic.Source;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.RangeSet;

/**
 * A source as a baseline's list names it.
 *
 * @param pieces what a peer last announced of one title; unused for a server
 */
public record Listing(long sourceId, Endpoint endpoint, RangeSet pieces) implements Source {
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
}
