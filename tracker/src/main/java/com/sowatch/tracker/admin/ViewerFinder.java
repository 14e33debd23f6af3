package com.sowatch.tracker.admin;

import com.sowatch.core.ranking.ViewerState;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Title;
import com.sowatch.replication.Replica;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.shard.DataPlane;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Looks for a viewer in the shards that host its title. */
final class ViewerFinder {
  record Match(Title title, int shardId, ViewerState state) {}

  private record Query(int shardId, long peerId, int titleId) {}

  /** The result has at most one element. */
  private static final NodeRpc.Method<Query, ViewerState[]> FIND_VIEWER =
      new NodeRpc.Method<>(
          "shard.findViewer", Query.class, ViewerState[].class, Duration.ofSeconds(2));

  private final ControlPlane control;

  ViewerFinder(ControlPlane control, DataPlane dataPlane) {
    this.control = control;
    control
        .getRpc()
        .registerHandler(
            FIND_VIEWER,
            query ->
                NodeRpc.awaitResult(
                    dataPlane.callShard(
                        query.shardId,
                        (shard, nowMs) ->
                            Stream.ofNullable(shard.findViewer(query.peerId, query.titleId, nowMs))
                                .toArray(ViewerState[]::new))));
  }

  /**
   * Returns the first shard in which it fetches one of {@code titles}, or else one that knows it.
   */
  Match findViewer(long peerId, List<Title> titles) throws HttpError, InterruptedException {
    Match match = null;
    for (Title title : titles) {
      for (int shardId : listShardIds(title.id())) {
        int leaderId = control.findLeaderId(shardId);
        if (leaderId == Replica.NO_LEADER) {
          continue;
        }
        var query = new Query(shardId, peerId, title.id());
        for (ViewerState state : control.getRpc().callNode(leaderId, FIND_VIEWER, query)) {
          if (state.isFetching()) {
            return new Match(title, shardId, state);
          }
          if (match == null || state.lastExchangeAgeMs() < match.state.lastExchangeAgeMs()) {
            match = new Match(title, shardId, state);
          }
        }
      }
    }
    if (match == null) {
      throw new HttpError(
          404,
          "peer "
              + peerId
              + " is not a current viewer in any of the title's shards that has a leader");
    }
    return match;
  }

  private Set<Integer> listShardIds(int titleId) {
    RoutingTable routing = control.getRouting();
    Set<Integer> shardIds = new LinkedHashSet<>(List.of(routing.findHomeShard(titleId)));
    TitleSplit split = routing.splits().get(titleId);
    if (split != null) {
      split.partitions().forEach(partition -> shardIds.add(partition.shardId()));
    }
    if (routing.directory().getShardCount() > 1) {
      shardIds.add(routing.directory().findShard(titleId, 1));
    }
    return shardIds;
  }
}
