package com.sowatch.lab.sim;

import com.sowatch.lab.baseline.Announcement;
import com.sowatch.lab.baseline.BaselineTracker;
import com.sowatch.lab.baseline.BaselineViewer;
import com.sowatch.lab.baseline.Listing;
import com.sowatch.lab.baseline.LocationOrders;
import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import java.util.List;
import java.util.stream.IntStream;

/** Connects baseline viewers to baseline trackers. Tracker and datagram faults do not apply. */
final class BaselineService implements TrackerService {
  private record Answer(Announcement request, List<Listing> list) {}

  private final World world;
  private final Policy policy;
  private final int groupCount;
  private final List<BaselineTracker> trackers;
  private final Mailbox<Announcement> announcements;
  private final Mailbox<Answer> answers;

  BaselineService(World world, Policy policy, int groupCount) {
    this.world = world;
    this.policy = policy;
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
  }

  @Override
  public ViewerLogic.Factory createLogicFactory(int groupIndex) {
    return new ViewerLogic.Factory() {
      @Override
      public ViewerLogic createLogic(ViewerLogic.Context context, long nowMs) {
        return new BaselineViewer(
            world,
            policy,
            context,
            announcement ->
                announcements.send(
                    groupIndex, announcement.titleId() % trackers.size(), announcement));
      }

      @Override
      public boolean usesShards() {
        return false;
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
  }
}
