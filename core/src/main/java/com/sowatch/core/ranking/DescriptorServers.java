package com.sowatch.core.ranking;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.reputation.Reputations;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Orders a title's servers for a viewer's direct path. */
final class DescriptorServers {
  /** Servers that one outage silences all reach this silence before the first is removed. */
  private static final int MAX_COMMON_SILENCE_MS = Timing.HOLDINGS_RETENTION_MS - 60_000;

  private final Members members;
  private final Sessions sessions;
  private final Supplies supplies;
  private final Paths paths;
  private final Reputations reputations;
  private final Availability availability;
  private final Ranker ranker;

  /** Rotates each site's servers, which spreads viewers over them. */
  private int queryCount;

  DescriptorServers(MemberTables tables, Ranker ranker) {
    members = tables.members;
    sessions = tables.sessions;
    supplies = tables.supplies;
    paths = tables.paths;
    reputations = tables.reputations;
    availability = tables.availability;
    this.ranker = ranker;
  }

  /** Returns the servers for the ranker's current request: those of {@code family} first. */
  List<ServerAddress> listServers(
      ServerIndex.TitleSites titleSites,
      AddressFamily family,
      boolean includesDrained,
      long nowMs) {
    ServerIndex.Site[] sites = titleSites.streamSites().toArray(ServerIndex.Site[]::new);
    // Records are removed one by one, and the account service keeps the last non-empty answer.
    if (!includesDrained && !hasRecentHolder(sites, nowMs)) {
      return List.of();
    }
    // A score's bits order like the non-negative float.
    long[] order = new long[sites.length];
    Arrays.setAll(
        order,
        index ->
            (long) Float.floatToRawIntBits(ranker.scoreSite(sites[index])) << Integer.SIZE | index);
    Arrays.sort(order);
    ServerIndex.Site[] sortedSites = new ServerIndex.Site[sites.length];
    Arrays.setAll(sortedSites, index -> sites[(int) order[index]]);
    List<ServerAddress> servers =
        new ArrayList<>(listFamily(sortedSites, family, includesDrained, nowMs));
    servers.addAll(listFamily(sortedSites, family.getOtherFamily(), includesDrained, nowMs));
    queryCount++;
    return servers;
  }

  /**
   * One server of each site precedes the second of any, since a site's servers fail together.
   * Silent servers are included, since a viewer keeps its descriptor for longer than an outage
   * lasts.
   */
  private List<ServerAddress> listFamily(
      ServerIndex.Site[] sites, AddressFamily family, boolean includesDrained, long nowMs) {
    List<Integer> accepting = new ArrayList<>();
    List<Integer> refusing = new ArrayList<>();
    List<Integer> silent = new ArrayList<>();
    List<List<Integer>> holdersBySite =
        Arrays.stream(sites)
            .map(site -> listHolders(site, family, includesDrained))
            .filter(holders -> !holders.isEmpty())
            .toList();
    int roundCount = 1;
    for (int round = 0;
        round < roundCount && accepting.size() < Limits.MAX_DESCRIPTOR_SERVER_COUNT;
        round++) {
      for (List<Integer> holders : holdersBySite) {
        roundCount = Math.max(roundCount, holders.size());
        if (round >= holders.size()) {
          continue;
        }
        int server = holders.get(Math.floorMod((long) queryCount + round, holders.size()));
        if (!availability.isListable(server, nowMs) || supplies.isOverdue(server, nowMs)) {
          silent.add(server);
        } else {
          (supplies.getLoadPercent(server) < 100 && !reputations.isBackedOff(server, nowMs)
                  ? accepting
                  : refusing)
              .add(server);
        }
      }
    }
    accepting.addAll(refusing);
    accepting.addAll(silent);
    return accepting.stream()
        .limit(Limits.MAX_DESCRIPTOR_SERVER_COUNT)
        .map(server ->
            new ServerAddress(
                members.getPeerId(server),
                supplies.getEndpoint(server, family),
                paths.findKeyFingerprint(server)))
        .toList();
  }

  private boolean hasRecentHolder(ServerIndex.Site[] sites, long nowMs) {
    return Arrays.stream(sites)
        .flatMapToInt(ServerIndex.Site::streamServers)
        .anyMatch(server ->
            nowMs < sessions.getLastExchangeMs(server) + MAX_COMMON_SILENCE_MS
                && isHolder(server, false));
  }

  private boolean isHolder(int server, boolean includesDrained) {
    return ranker.findEndPiece(server) != 0 && (includesDrained || !ranker.isExcluded(server));
  }

  private List<Integer> listHolders(
      ServerIndex.Site site, AddressFamily family, boolean includesDrained) {
    return site.streamServers()
        .filter(
            server -> supplies.isReachableFrom(server, family) && isHolder(server, includesDrained))
        .boxed()
        .toList();
  }
}
