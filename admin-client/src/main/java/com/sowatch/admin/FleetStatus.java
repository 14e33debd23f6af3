package com.sowatch.admin;

import com.sowatch.protocol.Endpoint;
import java.util.List;
import java.util.Objects;

/**
 * The piece servers, as the shards' leaders see them.
 *
 * @param slotCount of the live servers
 * @param unservedTitleCount the titles on offer that have no origin, and that no live server holds
 * @param unservedTitleNames the first of them
 * @param servers those that are not live first; possibly only the first of them
 * @param isUnknown whether no shard has answered, so that the other fields are empty
 * @param omittedShardCount the shards that did not answer, whose leases {@code leaseCount} lacks
 * @param hasLostTitle whether a live server has held an unserved title that has no served
 *     replacement
 */
public record FleetStatus(
    int liveCount,
    int downCount,
    int drainedCount,
    long slotCount,
    long leaseCount,
    int unservedTitleCount,
    List<String> unservedTitleNames,
    List<Server> servers,
    boolean isUnknown,
    Integer omittedShardCount,
    Boolean hasLostTitle) {
  public static final FleetStatus UNKNOWN =
      new FleetStatus(0, 0, 0, 0, 0, 0, List.of(), List.of(), true, 0, false);

  /** Earlier releases send neither of the last two. */
  public FleetStatus {
    omittedShardCount = Objects.requireNonNullElse(omittedShardCount, 0);
    hasLostTitle = Objects.requireNonNullElse(hasLostTitle, false);
  }

  /** Drained takes precedence, since the operator has taken such a server out. */
  public enum State {
    DOWN,
    DRAINED,
    LIVE
  }

  /** {@code group} is its PID. The counts are 0 once the shards have dropped a silent server. */
  public record Server(
      long id,
      Endpoint address,
      String group,
      State state,
      int slotCount,
      int leaseCount,
      int titleCount) {}

  /** Returns whether a title has, or may have, lost all its servers. */
  public boolean isDegraded() {
    return isUnknown || hasLostTitle || (downCount > 0 && unservedTitleCount > 0);
  }

  public FleetStatus limitServers(int maxCount) {
    return new FleetStatus(
        liveCount,
        downCount,
        drainedCount,
        slotCount,
        leaseCount,
        unservedTitleCount,
        unservedTitleNames,
        servers.stream().limit(maxCount).toList(),
        isUnknown,
        omittedShardCount,
        hasLostTitle);
  }
}
