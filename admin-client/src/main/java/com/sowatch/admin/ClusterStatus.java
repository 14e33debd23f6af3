package com.sowatch.admin;

import com.sowatch.protocol.Endpoint;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one tracker sees it. Node ids are -1 where there is no such node.
 *
 * @param isReady whether the trackers are, the fleet is not {@linkplain FleetStatus#isDegraded
 *     degraded}, no title has only faulty origins, no manifest is missing, no group lacks replicas,
 *     the trackers' clocks agree, and the catalogue has not diverged
 * @param areTrackersReady whether every group has a leader and all of its replicas, on ready nodes,
 *     and the control group commits
 * @param isBalanced whether no replica or leadership is due to move
 * @param groups the shards in order, then the control group
 */
public record ClusterStatus(
    String clusterId,
    int reportingNodeId,
    long routingVersion,
    boolean isReady,
    boolean areTrackersReady,
    boolean isBalanced,
    List<Node> nodes,
    List<Group> groups,
    List<HotTitle> hotTitles,
    FleetStatus fleet,
    CatalogueStatus catalogue,
    List<String> warnings) {
  /** dc6fd203 sends no {@code catalogue}. */
  public ClusterStatus {
    catalogue = Objects.requireNonNullElse(catalogue, CatalogueStatus.EMPTY);
  }

  /** Returns the clients of all shards, by reachability class. */
  public Map<String, Integer> sumClientCounts() {
    Map<String, Integer> sums = new TreeMap<>();
    groups.forEach(group ->
        group.clientCounts().forEach((name, count) -> sums.merge(name, count, Integer::sum)));
    return sums;
  }

  public ClusterStatus withFleet(FleetStatus newFleet) {
    return new ClusterStatus(
        clusterId,
        reportingNodeId,
        routingVersion,
        isReady,
        areTrackersReady,
        isBalanced,
        nodes,
        groups,
        hotTitles,
        newFleet,
        catalogue,
        warnings);
  }

  /**
   * One tracker.
   *
   * @param state active, draining or removing
   * @param health ready, unreachable, or why the tracker is not ready
   * @param keyIds the ids of the tracker's keys, the signing key first
   * @param version of Sowatch; null if the tracker is unreachable, or too old to report it
   */
  public record Node(
      int id,
      @Nullable String zone,
      String state,
      String health,
      Endpoint datagramAddress,
      URI adminUrl,
      long mapVersion,
      int replicaCount,
      int leaderCount,
      List<Integer> keyIds,
      @Nullable String version) {}

  /**
   * One Raft group.
   *
   * @param successorId the replica that is to lead if the leader fails
   * @param roles by node id: leader, follower, candidate, recovering, quarantined or unreachable
   * @param voterIds the replicas that are not fenced; empty without a leader
   * @param clientCounts by reachability class, the viewers and peers that the leader knows
   */
  public record Group(
      String id,
      int leaderId,
      int successorId,
      long term,
      Map<Integer, String> roles,
      List<Integer> voterIds,
      int viewerCount,
      int leaseCount,
      Map<String, Integer> clientCounts) {}

  /** One of the busiest titles. The name is null for a title that is not in the catalogue. */
  public record HotTitle(
      int id, @Nullable String name, int viewerCount, double joinsPerSecond, int partitionCount) {}
}
