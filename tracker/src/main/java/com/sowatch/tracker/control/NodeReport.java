package com.sowatch.tracker.control;

import com.sowatch.core.ShardStatistics;
import com.sowatch.core.ViewerCounts;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.tracker.jit.WarmUpPhase;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a tracker says about itself.
 *
 * @param node its addresses, and the state that it would join with
 * @param problem why it is not ready; empty if it is
 * @param isMapStale whether it has failed to obtain the committed map version
 * @param keyIds the active key first
 * @param shards those that it leads
 * @param hasDiskFailure whether its writes fail or hang
 * @param isCopyStale see {@link StaleCopyDetector}
 * @param isDiskSlow see {@link DiskProbe#isSlow}
 * @param lateShardIds see {@link LateShardDetector}
 * @param otherFoundingNodeIds see {@link OtherFounding}
 * @param unreachableShardIds see {@link UnreachableShardDetector}
 * @param isClockWrong see {@link ClockProbe}
 * @param isWarmingUp see {@link WarmUpPhase}
 * @param version of Sowatch; null from dc6fd203
 * @param completedCopyPlan {@link CopyPlan#NONE} while it lacks a file; null from earlier releases
 */
public record NodeReport(
    TrackerNode node,
    String problem,
    boolean isStopping,
    long controlRevision,
    long mapVersion,
    boolean isMapStale,
    List<Integer> keyIds,
    List<ReplicaStatus> replicas,
    List<LedShard> shards,
    NodeLoad load,
    IsolationDetector.ClientContact clientContact,
    boolean hasDiskFailure,
    boolean isCopyStale,
    boolean isDiskSlow,
    Links links,
    List<Integer> lateShardIds,
    List<Integer> otherFoundingNodeIds,
    List<Integer> unreachableShardIds,
    Boolean isClockWrong,
    Boolean isWarmingUp,
    @Nullable String version,
    @Nullable CopyPlan completedCopyPlan) {
  public NodeReport {
    // dc6fd203 sends none of these.
    otherFoundingNodeIds = Objects.requireNonNullElse(otherFoundingNodeIds, List.of());
    unreachableShardIds = Objects.requireNonNullElse(unreachableShardIds, List.of());
    isClockWrong = Objects.requireNonNullElse(isClockWrong, false);
    isWarmingUp = Objects.requireNonNullElse(isWarmingUp, false);
  }

  @Nullable ReplicaStatus findReplica(Placement group) {
    return replicas.stream()
        .filter(replica -> replica.groupId().equals(group.groupId()))
        .findAny()
        .orElse(null);
  }

  /** The running members that do not respond within an election timeout, and the silent ones. */
  public record Links(List<Integer> slowIds, List<Integer> unreachableIds) {
    static final Links HEALTHY = new Links(List.of(), List.of());
  }

  /**
   * The last second of a shard.
   *
   * @param census null if the shard has too many viewers for one, and from 92c502a9
   */
  public record LedShard(
      ShardLoad load, ShardStatistics statistics, @Nullable ViewerCounts census) {
    public LedShard(ShardLoad load, ShardStatistics statistics) {
      this(load, statistics, null);
    }

    public ViewerCounts countViewers() {
      return census != null
          ? census
          : new ViewerCounts(
              load.viewerCount(),
              load.titles().stream()
                  .collect(
                      Collectors.toMap(
                          ShardLoad.TitleLoad::titleId, ShardLoad.TitleLoad::viewerCount)));
    }
  }
}
