package com.sowatch.lab.baseline;

import com.sowatch.client.logic.Source;
import com.sowatch.client.logic.SourceSelector;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Chooses from a list that reserves nothing. For each piece it tries the listed holders in order,
 * and busy ones again, for as long as the deadline allows; then it takes a server.
 */
final class ListSelector implements SourceSelector {
  /** A busy holder may be free a moment later, so the list is tried this many times. */
  private static final int MAX_PASS_COUNT = 3;

  private static final int MAX_AVOIDED_COUNT = 8;

  /** The progress through the list for one piece. */
  private static final class Search {
    final int piece;
    long startMs = Long.MAX_VALUE;
    int position;

    Search(int piece) {
      this.piece = piece;
    }
  }

  private final List<Search> searches = new ArrayList<>(1);
  private final LongArrayList avoidedIds = new LongArrayList();
  private final boolean usesPeers;
  private @Nullable List<Listing> peers;
  private List<ServerAddress> servers = List.of();
  private int serverIndex;
  private long peerSearchMs;
  private boolean needsList;

  ListSelector(boolean usesPeers) {
    this.usesPeers = usesPeers;
  }

  /**
   * Forgets the list after a join or a seek.
   *
   * @param newPeerSearchMs for how long after a piece's deadline starts running a peer may be tried
   */
  void restart(long newPeerSearchMs) {
    peerSearchMs = newPeerSearchMs;
    peers = usesPeers ? null : List.of();
    searches.clear();
  }

  void setPeers(List<Listing> newPeers) {
    peers = newPeers;
    newPeers.removeIf(peer -> avoidedIds.containsLong(peer.sourceId()));
    searches.forEach(search -> search.position = 0);
    needsList = false;
  }

  void setServers(List<ServerAddress> newServers) {
    servers = newServers;
    serverIndex = 0;
  }

  /** Returns whether the list has failed to supply a piece. */
  boolean needsList() {
    return needsList || peers == null;
  }

  @Override
  public @Nullable Source acquireSource(int titleId, int piece, Urgency urgency, long nowMs) {
    if (peers == null) {
      return null;
    }
    Search search = findSearch(piece);
    while (search.position < MAX_PASS_COUNT * peers.size()
        && search.startMs > nowMs - peerSearchMs) {
      Listing peer = peers.get(search.position++ % peers.size());
      if (peer.pieces().contains(piece) && !avoidedIds.containsLong(peer.sourceId())) {
        search.startMs = Math.min(search.startMs, nowMs);
        return peer;
      }
    }
    needsList = true;
    // Before its first attempt, a prefetched piece can wait for the next list.
    if ((usesPeers && urgency == Urgency.OPTIONAL) || servers.isEmpty()) {
      return null;
    }
    search.startMs = Math.min(search.startMs, nowMs);
    ServerAddress server = servers.get(serverIndex % servers.size());
    return new Listing(server.serverId(), server.endpoint(), RangeSet.EMPTY);
  }

  @Override
  public void releaseSource(Source source, int deliveredBytes, long nowMs) {}

  @Override
  public void discardSource(Source source, @Nullable FailureKind failure, long nowMs) {
    if (source.isServer()) {
      serverIndex++;
    } else if (failure != FailureKind.REFUSED) {
      if (avoidedIds.size() == MAX_AVOIDED_COUNT) {
        avoidedIds.removeAt(0);
      }
      avoidedIds.addLong(source.getSourceId());
    }
  }

  /** Forgets the search for a piece that has arrived. */
  void endSearch(int piece) {
    searches.removeIf(search -> search.piece == piece);
  }

  private Search findSearch(int piece) {
    for (Search search : searches) {
      if (search.piece == piece) {
        return search;
      }
    }
    searches.add(new Search(piece));
    return searches.getLast();
  }
}
