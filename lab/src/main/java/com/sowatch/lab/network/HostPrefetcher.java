package com.sowatch.lab.network;

import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Reply;
import java.util.Map;

/**
 * Prefetches the state that a group's next tasks will use. A host has dozens of objects, and none
 * is still cached at its next event. A missing or needless path costs only time.
 */
final class HostPrefetcher {
  /** A simulation's groups share threads, and the prefetcher's own state must stay cached. */
  private static final ThreadLocal<HostPrefetcher> INSTANCES =
      ThreadLocal.withInitial(HostPrefetcher::new);

  private static final String POLL_PATHS =
      """
      logic.agent.fetcher.queue.playback.title logic.agent.fetcher.queue.jobs.*.transfer
      logic.agent.requester.membership.primary logic.agent.client.links.*
      logic.agent.leaseBook.leases.*.assignment.ticket inventory.recentPieces.bounds
      inventory.expiringKeys
      """;

  private static final String EXCHANGE_PATHS =
      """
      logic.agent.requester.membership.primary.holdings.changes.*.holding
      logic.agent.requester.membership.primary.route logic.agent.client.allocator.shares.*
      recorder.lists.leases.*.grant
      """;

  private final Prefetcher prefetcher = new Prefetcher(Map.of(ViewerLogic.class, AgentLogic.class));
  private final Prefetcher.Node wakingViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          POLL_PATHS
              + "logic.agent.leaseBook.leases.*.assignment.endpoint downlink.downloads.*"
              + " recorder.lists.leases.*.grant recorder.playback.fetches.*");
  private final Prefetcher.Node finishingViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          POLL_PATHS
              + EXCHANGE_PATHS
              + """
              downlink.downloads.* probe profile inventory.reportedRuns.* recorder.links.*
              recorder.playback.fetches.* recorder.cache.*.items.bounds
              logic.agent.requester.membership.primary.stamp logic.agent.requester.membership.primary.target
              """);
  private final Prefetcher.Node answeredViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          POLL_PATHS
              + EXCHANGE_PATHS
              + """
              recorder.links.*.pendingExchange.offer.update.holdings.* recorder.links.*.freshEcho
              recorder.links.*.pendingExchange.usage recorder.links.*.acknowledged.*
              """);
  private final Prefetcher.Node downloadingViewers =
      prefetcher.defineGraph(ViewerHost.class, "downlink.downloads.*.transfer");
  private final Prefetcher.Node uploadingViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          """
          profile identity.address inventory.recentPieces.bounds recorder.cache.*.items.bounds
          uplink.uploads.* uplink.gate.slots.*.ticket
          """);
  private final Prefetcher.Node uploadingServers =
      prefetcher.defineGraph(
          ServerHost.class, "recorder identity.address titleIds uplink.uploads uplink.gate.slots");
  private final Prefetcher.Node replies =
      prefetcher.defineGraph(Reply.class, "acknowledgement.stamp");
  private final Prefetcher.Node requests =
      prefetcher.defineGraph(TransferMessage.Request.class, "ticket");

  /** See {@link TimerWheel.Lookahead}. */
  static void prefetchTasks(Object[] tasks, long[] timesMs, int count) {
    HostPrefetcher instance = INSTANCES.get();
    instance.prefetcher.loadObjects(tasks, 0, count);
    for (int i = 0; i < count; i++) {
      instance.addRoots(tasks[i], timesMs[i]);
    }
    instance.prefetcher.loadGraphs();
  }

  /** Decides from the task alone: reading any other object here would wait for its miss. */
  private void addRoots(Object task, long timeMs) {
    if (task instanceof HostGroup.ReplyDelivery delivery) {
      replies.addObject(delivery.reply());
      answeredViewers.addObject(delivery.group().hosts.findBySerial(delivery.peerId()));
    } else if (task instanceof HostGroup.MessageDelivery delivery) {
      Prefetcher.Node sources =
          PeerIds.isServer(delivery.peerId()) ? uploadingServers : uploadingViewers;
      requests.addObject(delivery.message());
      (delivery.isProgress() ? downloadingViewers : sources)
          .addObject(delivery.group().hosts.findBySerial(delivery.peerId()));
    } else if (task instanceof ViewerHost viewer && viewer.isSetTo(timeMs)) {
      wakingViewers.addObject(viewer);
    } else if (task instanceof Download download && download.isSetTo(timeMs)) {
      finishingViewers.addObject(download.viewer);
    }
  }
}
