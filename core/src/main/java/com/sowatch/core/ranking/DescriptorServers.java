package com.sowatch.core.ranking;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Orders a title's servers for a viewer's direct path. */
final class DescriptorServers {
  /** Servers that one outage silences all reach this silence before the first is removed. */
  private static final int MAX_COMMON_SILENCE_MS = Timing.HOLDINGS_RETENTION_MS - 60_000;

  private final Ranker ranker;

  /** Rotates each site's servers, which spreads viewers over them. */
  private int queryCount;

  DescriptorServers(Ranker ranker) {
    this.ranker = ranker;
  }

  /** Returns the servers for the ranker's current request: those of {@code family} first. */
  List<ServerAddress> listServers(
      ServerIndex.Site[] sites, AddressFamily family, boolean includesDrained, long nowMs) {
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
    List<Member> accepting = new ArrayList<>();
    List<Member> refusing = new ArrayList<>();
    List<Member> silent = new ArrayList<>();
    List<List<Member>> holdersBySite =
        Arrays.stream(sites)
            .map(site -> listHolders(site, family, includesDrained))
            .filter(holders -> !holders.isEmpty())
            .toList();
    int roundCount = 1;
    for (int round = 0;
        round < roundCount && accepting.size() < Limits.MAX_DESCRIPTOR_SERVER_COUNT;
        round++) {
      for (List<Member> holders : holdersBySite) {
        roundCount = Math.max(roundCount, holders.size());
        if (round >= holders.size()) {
          continue;
        }
        Member server = holders.get(Math.floorMod((long) queryCount + round, holders.size()));
        if (!server.isListable(nowMs) || nowMs >= server.supply.overdueMs) {
          silent.add(server);
        } else {
          (server.supply.loadPercent < 100 && !server.isBackedOff(nowMs) ? accepting : refusing)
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
                server.peerId,
                Objects.requireNonNull(server.findEndpoint(family)),
                server.path.getKeyFingerprint()))
        .toList();
  }

  private boolean hasRecentHolder(ServerIndex.Site[] sites, long nowMs) {
    return Arrays.stream(sites)
        .flatMap(site -> site.servers.stream())
        .anyMatch(server ->
            nowMs < server.session.lastExchangeMs + MAX_COMMON_SILENCE_MS
                && isHolder(server, false));
  }

  private boolean isHolder(Member server, boolean includesDrained) {
    return ranker.findEndPiece(server) != 0 && (includesDrained || !ranker.isExcluded(server));
  }

  private List<Member> listHolders(
      ServerIndex.Site site, AddressFamily family, boolean includesDrained) {
    return site.servers.stream()
        .filter(server -> server.isReachableFrom(family) && isHolder(server, includesDrained))
        .toList();
  }
}
