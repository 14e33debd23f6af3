package com.sowatch.lab.network;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerEnvironment;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.lab.check.ViewerRecorder;
import com.sowatch.lab.history.CacheHistory;
import com.sowatch.lab.history.GuidedHistory;
import com.sowatch.lab.history.TitleValueHistory;
import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerMessage;
import java.util.List;

/**
 * The policy that a simulated viewer runs. The methods are those of {@link ViewerAgent}, and take
 * the viewer's own clock.
 */
public interface ViewerLogic {
  /** What a logic gets from its host. */
  record Context(
      HostGroup group,
      long peerId,
      ViewerSettings settings,
      ViewerAgent.Start start,
      PieceInventory inventory,
      ViewerEnvironment environment,
      ViewerRecorder recorder) {}

  /** Creates the logic of each viewer of one host group. */
  interface Factory {
    /** The product. */
    Factory SOWATCH =
        new Factory() {
          @Override
          public ViewerLogic createLogic(Context context, long nowMs) {
            return new AgentLogic(context, nowMs);
          }

          @Override
          public CacheHistory getCacheHistory(World world) {
            return GuidedHistory.getSharedHistory(world);
          }
        };

    ViewerLogic createLogic(Context context, long nowMs);

    /** Returns whether the policy needs the product's shards, and servers registered with them. */
    default boolean usesShards() {
      return true;
    }

    /** Returns the earlier sessions of {@code world}'s devices under the policy's eviction rule. */
    default CacheHistory getCacheHistory(World world) {
      return TitleValueHistory.createOldestFirst(world);
    }
  }

  /** Adopts the servers of the descriptor of the title that is about to be played. */
  void applyDescriptor(List<ServerAddress> servers);

  default void delayJoin(int delayMs, long nowMs) {}

  void play(Title title, int piece, long nowMs);

  void leave(long nowMs);

  /** The process ends without notice. A real one would not be called. */
  default void onCrash() {}

  /** See {@link HostPrefetcher#defineViewerGraph}. */
  default Prefetcher.Node getObjectGraph() {
    return HostPrefetcher.AGENT_GRAPH;
  }

  default void onCopyGranted(Title title, long nowMs) {}

  void setSlotCount(int slotCount, long nowMs);

  default void setSlotRate(long bitsPerSecond) {}

  default void onTrackerMessage(TrackerMessage message, long nowMs) {}

  default void onPunch(long leaseId, Endpoint origin, long nowMs) {}

  default void onPathOpened(Path path, long nowMs) {}

  void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs);

  void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs);

  long poll(long nowMs);
}
