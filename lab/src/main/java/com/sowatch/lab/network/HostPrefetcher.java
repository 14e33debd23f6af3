package com.sowatch.lab.network;

import com.sowatch.lab.memory.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the state that a group's next tasks will use. A host has dozens of objects, and none
 * is still cached at its next event. Those that outlive a piece are listed in its footprint, which
 * is loaded without following references. A missing or needless path costs only time.
 */
public final class HostPrefetcher {
  static final int FOOTPRINT_LENGTH = 109;

  /** A simulation's groups share threads, and the prefetcher's own state must stay cached. */
  private static final ThreadLocal<HostPrefetcher> INSTANCES =
      ThreadLocal.withInitial(HostPrefetcher::new);

  private static final String HOST_PATHS =
      """
      identity.address clock downlink.downloads probe profile inventory.reportedRuns.*
      inventory.expiringKeys inventory.listener recorder.cache.ranges
      recorder.playback.fetches.records.* inventory.recentPieces.bounds
      inventory.pinnedStartPieces inventory.retention.entries router.entries
      """;

  static final Prefetcher.Node AGENT_GRAPH =
      defineViewerGraph(
          AgentLogic.class,
          """
          logic.agent.fetcher.link logic.agent.fetcher.queue.jobs
          logic.agent.fetcher.runner.suspects.suspects logic.agent.fetcher.runner.history
          logic.agent.paths.connectors.* logic.agent.punches
          logic.agent.connectivity
          logic.agent.leaseTable.timing logic.agent.leaseTable.leases.*.assignment.ticket.window
          logic.agent.leaseTable.leases.*.schedule.window logic.agent.requester.membership
          logic.agent.client.links.*.schedule logic.agent.client.links.*.share
          logic.agent.client.budget logic.agent.client.allocator.shares
          recorder.links.records.* recorder.lists.leases.records.*
          logic.agent.requester.membership.primary.holdings.changes.*
          logic.agent.requester.membership.primary.search
          """);

  static final Prefetcher.Node PROTOCOL_GRAPH =
      new Prefetcher(Map.of(ViewerLogic.class, ProtocolLogic.class))
          .defineGraph(
              ViewerHost.class,
              """
              identity.address clock profile router.entries inventory.reportedRuns.*
              inventory.expiringKeys inventory.pinnedStartPieces inventory.retention.entries
              recorder.cache.ranges recorder.links.records.* recorder.lists.leases.records.*
              logic.agent.fetcher.jobs.* logic.agent.fetcher.title logic.agent.paths.connectors.*
              logic.agent.connectivity.classifier logic.agent.connectivity.cookies.*
              logic.agent.leaseTable.timing logic.agent.leaseTable.failures
              logic.agent.leaseTable.leases.*.assignment.ticket.window
              logic.agent.leaseTable.leases.*.schedule logic.agent.requester.membership
              logic.agent.client.links.*.schedule logic.agent.client.links.*.share
              logic.agent.client.budget logic.agent.client.allocator.shares
              logic.agent.requester.membership.primary.holdings.changes.*
              logic.agent.requester.membership.primary.search
              """);

  private final Prefetcher prefetcher = new Prefetcher();
  private final List<Object> viewers = new ArrayList<>();
  private final Prefetcher.Node footprints =
      prefetcher.defineGraph(ViewerHost.class, "footprint inventory.recentPieces.bounds");
  private final Prefetcher.Node downloadingViewers =
      prefetcher.defineGraph(ViewerHost.class, "downlink.downloads.*.transfer");
  private final Prefetcher.Node downloads = prefetcher.defineGraph(Download.class, "transfer");
  private final Prefetcher.Node requests =
      prefetcher.defineGraph(TransferMessage.Request.class, "ticket");

  private final Prefetcher.Node sources =
      prefetcher.defineGraph(
          ViewerHost.class,
          "uplink.uploads.* uplink.gate.slots.* inventory.recentPieces inventory.otherPieces"
              + " profile identity.address clock");

  private HostPrefetcher() {}

  /** Returns the graph of a viewer whose logic adds {@code paths}, which start at its host. */
  public static Prefetcher.Node defineViewerGraph(Class<? extends ViewerLogic> type, String paths) {
    return new Prefetcher(Map.of(ViewerLogic.class, type))
        .defineGraph(ViewerHost.class, HOST_PATHS + paths);
  }

  /** Call after the viewer's shards or leases may have changed. */
  static void updateFootprint(ViewerHost viewer) {
    viewer.logic.getObjectGraph().recordFootprint(viewer, viewer.footprint);
  }

  /** See {@link TimerWheel.Lookahead}. */
  static void prefetchTasks(Object[] tasks, long[] timesMs, int count) {
    INSTANCES.get().loadState(tasks, timesMs, count);
  }

  private void loadState(Object[] tasks, long[] timesMs, int count) {
    prefetcher.loadObjects(tasks, 0, count);
    for (int i = 0; i < count; i++) {
      addRoots(tasks[i], timesMs[i]);
    }
    prefetcher.loadGraphs();
    for (Object host : viewers) {
      if (host instanceof ViewerHost viewer) {
        prefetcher.loadFootprint(viewer.footprint);
      }
    }
    viewers.clear();
  }

  /** Decides from the task alone: reading any other object here would wait for its miss. */
  private void addRoots(Object task, long timeMs) {
    if (task instanceof HostGroup.ReplyDelivery delivery) {
      addViewer(delivery.group().hosts.findBySerial(delivery.peerId()));
    } else if (task instanceof HostGroup.LogicCall call) {
      addViewer(call.group().hosts.findBySerial(call.peerId()));
    } else if (task instanceof HostGroup.MessageDelivery delivery) {
      if (delivery.isProgress()) {
        downloadingViewers.addObject(delivery.group().hosts.findBySerial(delivery.peerId()));
      } else {
        requests.addObject(delivery.message());
        sources.addObject(delivery.group().hosts.findBySerial(delivery.peerId()));
      }
    } else if (task instanceof ViewerHost viewer && viewer.isSetTo(timeMs)) {
      addViewer(viewer);
    } else if (task instanceof Download download && download.isSetTo(timeMs)) {
      addViewer(download.viewer);
      downloads.addObject(download);
    }
  }

  private void addViewer(@Nullable Object viewer) {
    footprints.addObject(viewer);
    viewers.add(viewer);
  }
}
