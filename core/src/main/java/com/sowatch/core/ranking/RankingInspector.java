package com.sowatch.core.ranking;

import com.sowatch.alto.Topology;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks sources for a viewer that is no member, for operators and descriptors. Reserves nothing.
 */
public final class RankingInspector {
  private static final int EXPLAINED_CANDIDATE_COUNT = 20;

  private final MemberTables tables;
  private final Members members;
  private final Indexes indexes;
  private final Ranker ranker;
  private final SourceSearch search;
  private final DescriptorServers descriptorServers;

  public RankingInspector(
      MemberTables tables, Indexes indexes, Ranker ranker, SourceSearch search) {
    this.tables = tables;
    members = tables.members;
    this.indexes = indexes;
    this.ranker = ranker;
    this.search = search;
    descriptorServers = new DescriptorServers(tables, ranker);
  }

  public Explanation explain(
      Endpoint address, Reachability reachability, int titleId, int piece, long nowMs) {
    Topology topology = indexes.locator().getTopology();
    int viewer = members.addTransientMember(address);
    try {
      beginRequest(viewer, reachability, titleId, piece, nowMs);
      return new Explanation(
          topology.getVersion(),
          topology.getGroupName(indexes.locator().locateMember(viewer)),
          search.countFreeRanges(),
          search.listCandidates().stream()
              .limit(EXPLAINED_CANDIDATE_COUNT)
              .map(this::describeCandidate)
              .toList());
    } finally {
      members.removeMember(viewer);
    }
  }

  /** Returns null unless this leader has had an exchange of that viewer. */
  public @Nullable ViewerState findViewer(long peerId, int titleId, long nowMs) {
    int viewer = members.findMember(peerId);
    if (viewer == Rows.NONE || members.isServer(viewer) || !tables.sessions.isHeard(viewer)) {
      return null;
    }
    List<String> sourceIds = new ArrayList<>();
    for (int lease = tables.leases.getFirst(viewer);
        lease != Rows.NONE;
        lease = tables.leases.getNext(lease)) {
      sourceIds.add(Long.toString(members.getPeerId(tables.leases.getSource(lease))));
    }
    return new ViewerState(
        members.getEndpoint(viewer, 0),
        tables.paths.getViewerClass(viewer, nowMs),
        nowMs - tables.sessions.getLastExchangeMs(viewer),
        indexes.swarms().isInCohort(viewer),
        !indexes.swarms().isServerOnly(viewer, titleId),
        members.getWatchedTitleId(viewer) == titleId,
        tables.playbacks.getFetchedTitleId(viewer) == titleId
            ? tables.playbacks.getFetchedPiece(viewer)
            : 0,
        sourceIds);
  }

  public List<ServerAddress> findServers(
      Endpoint address, int titleId, boolean includesDrained, long nowMs) {
    int viewer = members.addTransientMember(address);
    try {
      beginRequest(viewer, Reachability.UNKNOWN, titleId, 0, nowMs);
      return descriptorServers.listServers(
          indexes.servers().findSites(ranker.getSwarm()),
          address.getFamily(),
          includesDrained,
          nowMs);
    } finally {
      members.removeMember(viewer);
    }
  }

  private void beginRequest(
      int viewer, Reachability reachability, int titleId, int piece, long nowMs) {
    tables.paths.describeViewer(viewer, members.getEndpoint(viewer, 0), reachability);
    var demand = new Demand(titleId, piece, 1, 1, 0, false, false);
    ranker.beginRequest(viewer, demand, indexes.swarms().getSwarm(titleId), nowMs);
  }

  private Explanation.Candidate describeCandidate(int source) {
    return new Explanation.Candidate(
        members.getPeerId(source),
        members.isServer(source),
        indexes.locator().getTopology().getGroupName(indexes.locator().locateMember(source)),
        ranker.getCost(source),
        ranker.scoreSource(source),
        ranker.findEndPiece(source),
        tables.slots.getBudget(source).minus(tables.slots.getLeasedTime(source)).getMaxCount(),
        tables.supplies.getLoadPercent(source),
        tables.paths.getReachability(source));
  }
}
