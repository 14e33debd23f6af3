package com.sowatch.core.ranking;

import com.sowatch.alto.Topology;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Member;
import com.sowatch.core.reachability.PathRegistry;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.ServerAddress;
import java.util.List;

/**
 * Ranks sources for a viewer that is no member, for operators and descriptors. Reserves nothing.
 */
public final class RankingInspector {
  private static final int EXPLAINED_CANDIDATE_COUNT = 20;

  private final Locator locator;
  private final ServerIndex servers;
  private final SwarmRegistry swarms;
  private final Ranker ranker;
  private final DescriptorServers descriptorServers;

  public RankingInspector(
      Locator locator, ServerIndex servers, SwarmRegistry swarms, Ranker ranker) {
    this.locator = locator;
    this.servers = servers;
    this.swarms = swarms;
    this.ranker = ranker;
    descriptorServers = new DescriptorServers(ranker);
  }

  public Explanation explain(
      Endpoint address, Reachability reachability, int titleId, int piece, long nowMs) {
    Topology topology = locator.getTopology();
    beginRequest(address, reachability, titleId, piece, nowMs);
    List<Explanation.Candidate> candidates =
        ranker.listCandidates().stream()
            .limit(EXPLAINED_CANDIDATE_COUNT)
            .map(source ->
                new Explanation.Candidate(
                    source.peerId,
                    source.isServer,
                    topology.getGroupName(locator.locateMember(source)),
                    ranker.getCost(source),
                    ranker.scoreSource(source),
                    ranker.findEndPiece(source),
                    source.supply.budget.minus(source.account.leased).getMaxCount(),
                    source.supply.loadPercent,
                    source.path.reachability))
            .toList();
    String viewerGroup =
        topology.getGroupName(topology.findGroup(address.addressHigh(), address.addressLow()));
    return new Explanation(
        topology.getVersion(), viewerGroup, ranker.countFreeRanges(), candidates);
  }

  public List<ServerAddress> findServers(
      Endpoint address, int titleId, boolean includesDrained, long nowMs) {
    beginRequest(address, Reachability.UNKNOWN, titleId, 0, nowMs);
    return descriptorServers.listServers(
        servers.findSites(swarms.getSwarm(titleId)), address.getFamily(), includesDrained, nowMs);
  }

  private void beginRequest(
      Endpoint address, Reachability reachability, int titleId, int piece, long nowMs) {
    Member viewer = new Member(0, nowMs);
    viewer.family = address.getFamily();
    PathRegistry.describeViewer(viewer, address, reachability);
    viewer.location.group =
        locator.getTopology().findGroup(address.addressHigh(), address.addressLow());
    viewer.location.localityKey =
        LocalityKey.computeKey(locator.getTopology(), viewer.location.group, 0);
    viewer.location.locationsVersion = locator.getLocationsVersion();
    ranker.beginRequest(
        viewer, new Demand(titleId, piece, 1, 1, 0, false, false), swarms.getSwarm(titleId), nowMs);
  }
}
