package com.sowatch.lab.sim;

import com.sowatch.lab.baseline.Announcement;
import com.sowatch.lab.baseline.BaselineTracker;
import com.sowatch.lab.baseline.BaselineViewer;
import com.sowatch.lab.baseline.Listing;
import com.sowatch.lab.baseline.LocationOrders;
import com.sowatch.lab.baseline.PeerPaths;
import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.baseline.PopularityValues;
import com.sowatch.lab.history.CacheHistory;
import com.sowatch.lab.history.TitleValueHistory;
import com.sowatch.lab.history.TitleValues;
import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.TrackerMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects baseline viewers to baseline trackers. Tracker and datagram faults do not apply. */
final class BaselineService implements TrackerService {
  private record Answer(Announcement request, List<Listing> list) {}

  private final World world;
  private final Policy policy;
  private final @Nullable TitleValues titleValues;
  private final int groupCount;
  private final List<BaselineTracker> trackers;
  private final Mailbox<Announcement> announcements;
  private final Mailbox<Answer> answers;

  /** Reflections and notices, which need no tracker state. */
  private final Mailbox<Datagram.OutboundMessage> messages;

  BaselineService(World world, Policy policy, int groupCount) {
    this.world = world;
    this.policy = policy;
    titleValues = policy == Policy.VIEWER_RANKED_STICKY ? new PopularityValues(world) : null;
    this.groupCount = groupCount;
    var orders = new LocationOrders();
    trackers =
        IntStream.range(0, groupCount)
            .mapToObj(index ->
                new BaselineTracker(
                    world, policy, orders, world.seeds().createRandom("baseline", index)))
            .toList();
    announcements = new Mailbox<>(groupCount, trackers.size());
    answers = new Mailbox<>(trackers.size(), groupCount);
    messages = new Mailbox<>(groupCount, groupCount);
  }

  @Override
  public ViewerLogic.Factory createLogicFactory(int groupIndex) {
    return new ViewerLogic.Factory() {
      @Override
      public ViewerLogic createLogic(ViewerLogic.Context context, long nowMs) {
        return new BaselineViewer(
            world,
            policy,
            titleValues,
            context,
            announcement ->
                announcements.send(
                    groupIndex, announcement.titleId() % trackers.size(), announcement),
            (source, notice) ->
                sendMessage(
                    groupIndex,
                    source.sourceId(),
                    notice,
                    PeerPaths.TRACKER,
                    source.endpoint(),
                    notice.issuedMs()));
      }

      @Override
      public boolean usesShards() {
        return false;
      }

      @Override
      public CacheHistory getCacheHistory(World world) {
        return titleValues == null
            ? TitleValueHistory.createOldestFirst(world)
            : new TitleValueHistory(world, titleValues);
      }
    };
  }

  @Override
  public int getTaskCount() {
    return trackers.size();
  }

  @Override
  public void beginWindow(long nowMs) {
    announcements.swapQueues();
    answers.swapQueues();
    messages.swapQueues();
  }

  @Override
  public void runTask(int taskIndex, long startMs, long endMs) {
    announcements.receive(
        taskIndex,
        announcement -> {
          List<Listing> list = trackers.get(taskIndex).handleAnnouncement(announcement, startMs);
          if (list != null) {
            int groupIndex = PeerIds.findHostGroup(announcement.listing().sourceId(), groupCount);
            answers.send(taskIndex, groupIndex, new Answer(announcement, list));
          }
        });
  }

  @Override
  public void deliverReplies(int groupIndex, HostGroup group) {
    long roundTripMs = world.scenario().trackers().roundTrip().toMillis();
    answers.receive(
        groupIndex,
        answer ->
            group.deliverToLogic(
                answer.request().listing().sourceId(),
                answer.request().sentMs() + roundTripMs,
                logic -> ((BaselineViewer) logic).onList(answer.request(), answer.list())));
    messages.receive(groupIndex, message -> message.deliverTo(group));
  }

  @Override
  public void sendProbe(
      int groupIndex, HostIdentity sender, Endpoint tracker, Probe probe, long nowMs) {
    Reflector.answerProbe(
        new Datagram.InboundProbe(sender, tracker, probe, nowMs),
        (reflection, origin) ->
            sendMessage(
                groupIndex, sender.peerId(), reflection, origin, reflection.observed(), nowMs));
  }

  /** The message arrives one round trip after the request that caused it. */
  private void sendMessage(
      int groupIndex,
      long peerId,
      TrackerMessage message,
      Endpoint origin,
      Endpoint target,
      long requestedMs) {
    long arrivalMs = requestedMs + world.scenario().trackers().roundTrip().toMillis();
    messages.send(
        groupIndex,
        PeerIds.findHostGroup(peerId, groupCount),
        new Datagram.OutboundMessage(peerId, message, origin, target, arrivalMs));
  }
}
