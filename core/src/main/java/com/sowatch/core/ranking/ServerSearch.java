package com.sowatch.core.ranking;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.state.MemberTables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the best server for the {@link Ranker}'s request, and notes the demand that none meets. */
final class ServerSearch {
  /** What an exhausted budget adds to a server's demand weight; a grant adds 1. */
  private static final int UNMET_DEMAND = 4;

  private final Supplies supplies;
  private final SlotAccounts slots;
  private final ServerIndex servers;
  private final Ranker ranker;
  private final WindowPlanner windows;
  private final List<ServerIndex.Site> exhaustedSites = new ArrayList<>();

  ServerSearch(MemberTables tables, ServerIndex servers, Ranker ranker) {
    supplies = tables.supplies;
    slots = tables.slots;
    this.servers = servers;
    this.ranker = ranker;
    windows = ranker.getWindowPlanner();
  }

  int findServer(float scoreLimit) {
    int best = NONE;
    float lowestScore = scoreLimit;
    ServerIndex.TitleSites sites = servers.findSites(ranker.getSwarm());
    int[] groups = sites.getGroups();
    ranker.prefetchCosts(groups, groups.length);
    for (int i = 0; i < groups.length; i++) {
      if (ranker.scoreServerGroup(groups[i]) >= lowestScore) {
        continue;
      }
      ServerIndex.Site site = sites.getSite(i);
      float siteScore = ranker.scoreSite(site);
      if (siteScore < lowestScore) {
        int server = findServerInSite(site);
        float score = server == NONE ? Float.POSITIVE_INFINITY : ranker.scoreServerInSite(server);
        // A failing server's free slots must not hide the demand for the others of its site.
        if (score >= Ranker.FAILURE_PENALTY) {
          exhaustedSites.add(site);
        }
        if (siteScore + score < lowestScore) {
          best = server;
          lowestScore = siteScore + score;
        }
      }
    }
    // The best such site may be full, drained or dead, while another has budget in other shards.
    for (int i = 0; i < exhaustedSites.size(); i++) {
      if (ranker.scoreSite(exhaustedSites.get(i)) < lowestScore) {
        recordUnmetDemand(exhaustedSites.get(i));
      }
    }
    exhaustedSites.clear();
    return best;
  }

  /**
   * Returns any server of the nearest site below {@code scoreLimit}, and reads no server's state.
   */
  int findNearestServer(float scoreLimit) {
    ServerIndex.TitleSites sites = servers.findSites(ranker.getSwarm());
    int[] groups = sites.getGroups();
    ranker.prefetchCosts(groups, groups.length);
    int bestIndex = -1;
    float lowestScore = scoreLimit;
    for (int i = 0; i < groups.length; i++) {
      float score = ranker.scoreServerGroup(groups[i]);
      if (score < lowestScore) {
        bestIndex = i;
        lowestScore = score;
      }
    }
    return bestIndex < 0 ? NONE : sites.getSite(bestIndex).getServer(0);
  }

  /** Returns each site's best eligible holder, with or without a free slot. */
  List<Integer> listCandidates() {
    return servers
        .findSites(ranker.getSwarm())
        .streamSites()
        .flatMap(site ->
            site
                .streamServers()
                .filter(this::isEligibleHolder)
                .boxed()
                .min(Comparator.comparingDouble(ranker::scoreServerInSite))
                .stream())
        .toList();
  }

  private int findServerInSite(ServerIndex.Site site) {
    int best = NONE;
    float lowestScore = Float.POSITIVE_INFINITY;
    for (int i = 0; i < site.getServerCount(); i++) {
      int server = site.getServer(i);
      float score = ranker.scoreServerInSite(server);
      if (score < lowestScore && hasWindow(server) && isEligibleHolder(server)) {
        best = server;
        lowestScore = score;
      }
    }
    return best;
  }

  /** Demand that more budget would not meet must not draw a server's slots from other shards. */
  private void recordUnmetDemand(ServerIndex.Site site) {
    for (int i = 0; i < site.getServerCount(); i++) {
      int server = site.getServer(i);
      if (isEligibleHolder(server) && !hasWindow(server)) {
        supplies.addRecentDemand(server, UNMET_DEMAND);
      }
    }
  }

  private boolean isEligibleHolder(int server) {
    return ranker.isEligible(server)
        && ranker.findEndPiece(server) > ranker.getDemand().firstPiece();
  }

  private boolean hasWindow(int server) {
    return slots.findFreeCells(server) != 0 && windows.findWindow(server) != null;
  }
}
