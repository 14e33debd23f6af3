package com.sowatch.lab.network;

import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Reply;

/**
 * Prefetches the state that a group's next tasks will use. A host has dozens of objects, and none
 * is still cached at its next event. Deeper paths load more than a task uses, and were slower.
 */
final class HostPrefetcher {
  /** A simulation's groups share threads, and the prefetcher's own state must stay cached. */
  private static final ThreadLocal<HostPrefetcher> INSTANCES =
      ThreadLocal.withInitial(HostPrefetcher::new);

  private final Prefetcher prefetcher = new Prefetcher();
  private final Prefetcher.Node polledViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          "logic inventory.recentPieces downlink.downloads recorder.lists recorder.playback");
  private final Prefetcher.Node answeredViewers =
      prefetcher.defineGraph(
          ViewerHost.class, "logic inventory.recentPieces recorder.lists recorder.links");
  private final Prefetcher.Node downloadingViewers =
      prefetcher.defineGraph(ViewerHost.class, "downlink.downloads.*.transfer");
  private final Prefetcher.Node uploadingViewers =
      prefetcher.defineGraph(
          ViewerHost.class,
          "profile identity.address inventory.recentPieces recorder.cache uplink.uploads"
              + " uplink.gate");
  private final Prefetcher.Node uploadingServers =
      prefetcher.defineGraph(
          ServerHost.class, "recorder identity.address titleIds uplink.uploads uplink.gate");
  private final Prefetcher.Node transfers =
      prefetcher.defineGraph(Transfer.class, "source ticket title");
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
      polledViewers.addObject(viewer);
    } else if (task instanceof Download download && download.isSetTo(timeMs)) {
      polledViewers.addObject(download.viewer);
      transfers.addObject(download.transfer);
    }
  }
}
