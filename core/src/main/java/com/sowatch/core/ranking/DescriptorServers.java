package com.sowatch.core.ranking;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Orders a title's servers for a viewer's direct path. */
final class DescriptorServers {
  /** In order of preference. A viewer keeps its descriptor for longer than an outage lasts. */
  private enum State {
    ACCEPTING,
    REFUSING,
    SILENT
  }

  /** {@code indexInSite} counts the site's servers in the same state. */
  private record Entry(State state, int indexInSite, float score, ServerAddress address) {}

  /** One server of each site precedes the second of any, since a site's servers fail together. */
  private static final Comparator<Entry> ORDER =
      Comparator.comparing(Entry::state)
          .thenComparingInt(Entry::indexInSite)
          .thenComparingDouble(Entry::score);

  private final Ranker ranker;

  /** Rotates each site's servers, which spreads viewers over them. */
  private int queryCount;

  DescriptorServers(Ranker ranker) {
    this.ranker = ranker;
  }

  /** Returns the servers for the ranker's current request: those of {@code family} first. */
  List<ServerAddress> listServers(ServerIndex.Site[] sites, AddressFamily family, long nowMs) {

    List<ServerAddress> servers = new ArrayList<>(listFamily(sites, family, nowMs));
    servers.addAll(listFamily(sites, family.getOtherFamily(), nowMs));
    queryCount++;
    return servers;
  }

  private List<ServerAddress> listFamily(
      ServerIndex.Site[] sites, AddressFamily family, long nowMs) {
    List<Entry> entries = new ArrayList<>();
    Map<State, Integer> countsInSite = new EnumMap<>(State.class);
    for (ServerIndex.Site site : sites) {
      countsInSite.clear();
      for (int i = 0; i < site.servers.size(); i++) {
        Member server = site.servers.get(Math.floorMod((long) queryCount + i, site.servers.size()));
        Endpoint endpoint = server.findEndpoint(family);
        if (endpoint != null && ranker.findEndPiece(server) > 0 && !ranker.isExcluded(server)) {
          State state = getState(server, nowMs);
          entries.add(
              new Entry(
                  state,
                  countsInSite.merge(state, 1, Integer::sum),
                  ranker.scoreSource(server),
                  new ServerAddress(server.peerId, endpoint)));
        }
      }
    }
    return entries.stream()
        .sorted(ORDER)
        .limit(Limits.MAX_DESCRIPTOR_SERVER_COUNT)
        .map(Entry::address)
        .toList();
  }

  private static State getState(Member server, long nowMs) {
    if (!server.isListable(nowMs) || nowMs >= server.supply.overdueMs) {
      return State.SILENT;
    }
    return server.supply.loadPercent < 100 ? State.ACCEPTING : State.REFUSING;
  }
}
