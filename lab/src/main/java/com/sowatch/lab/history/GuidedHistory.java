package com.sowatch.lab.history;

import com.google.common.collect.MapMaker;
import com.sowatch.client.logic.PieceFetcher;
import com.sowatch.lab.workload.Devices;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.RouterKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Earlier sessions under the product's guided retention. All uploaders run together, in steps of
 * one refresh of their values. A value depends on the copies that are online at that time and on
 * the demand so far. The result does not depend on the number of threads.
 */
public final class GuidedHistory implements CacheHistory {
  static final int STEP_MS = 300_000;

  private static final int PARTITION_COUNT = 8;
  private static final int MAX_GROUP_SIZE = 20_000;

  /** The time constant of the demand's moving average. */
  private static final double DEMAND_MEMORY_HOURS = 6;

  private static final Map<World, CacheHistory> HISTORIES =
      new MapMaker().weakKeys().weakValues().makeMap();

  /**
   * The shares of played pieces that had no usable copy online, over the last earlier session.
   *
   * @param local in the viewer's ISP
   */
  public record MissShares(double local, double global) {}

  private final World world;
  private final CacheHistory unguidedHistory;
  private final DeviceGroup.Totals totals;
  private final List<DeviceGroup> groups = new ArrayList<>();

  /** Any group of each ISP that has uploaders. */
  private final Int2ObjectHashMap<DeviceGroup> groupsByIsp = new Int2ObjectHashMap<>();

  /** Null for a device that cannot upload, and so gets no values. */
  private final DeviceGroup.@Nullable Device[] uploaders;

  public GuidedHistory(World world) {
    this.world = world;
    unguidedHistory = TitleValueHistory.createOldestFirst(world);
    totals =
        new DeviceGroup.Totals(
            new CopyCounts(world),
            new double[world.scenario().catalogue().titles()],
            findMultiSlotTitles(world));
    uploaders = new DeviceGroup.Device[world.devices().getCount()];
    createGroups();
    try (var pool = new ForkJoinPool()) {
      runSteps(pool);
    }
  }

  /** Returns the history that all host groups of {@code world} share. The first call runs it. */
  public static CacheHistory getSharedHistory(World world) {
    synchronized (HISTORIES) {
      return HISTORIES.computeIfAbsent(world, GuidedHistory::new);
    }
  }

  @Override
  public StoredCache createCache(
      int deviceIndex, ViewerProfile profile, List<Session.Run> playedRuns) {
    DeviceGroup.Device device = uploaders[deviceIndex];
    return device == null
        ? unguidedHistory.createCache(deviceIndex, profile, playedRuns)
        : groupsByIsp
            .get(world.geography().getIsp(profile.location()))
            .createCache(device, playedRuns);
  }

  public MissShares getMissShares() {
    double sampleCount = groups.stream().mapToLong(group -> group.sampleCount).sum();
    return new MissShares(
        groups.stream().mapToLong(group -> group.localMissCount).sum() / sampleCount,
        groups.stream().mapToLong(group -> group.globalMissCount).sum() / sampleCount);
  }

  private static BitSet findMultiSlotTitles(World world) {
    long slotBitsPerSecond = Math.round(world.scenario().viewers().slotMbit() * 1e6);
    var titleIds = new BitSet();
    IntStream.range(0, world.scenario().catalogue().titles())
        .filter(id -> PieceFetcher.countSlots(world.titles().getTitle(id), slotBitsPerSecond) > 1)
        .forEach(titleIds::set);
    return titleIds;
  }

  private void createGroups() {
    Devices devices = world.devices();
    int[] deviceCounts = new int[world.scenario().network().isps()];
    List<List<DeviceGroup.Device>> uploadersByIsp =
        Stream.<List<DeviceGroup.Device>>generate(ArrayList::new)
            .limit(deviceCounts.length)
            .toList();
    for (int index = 0; index < uploaders.length; index++) {
      ViewerProfile profile = devices.createProfile(index);
      int isp = world.geography().getIsp(profile.location());
      RouterKind router =
          world.geography().getRouters().getKind(devices.createPeerId(index, profile));
      deviceCounts[isp]++;
      if (profile.slotCount() > 0 && router.canServe(RouterKind.OPEN)) {
        var device = new DeviceGroup.Device(new BlockCache(profile.cachePieceCount()), router);
        uploaders[index] = device;
        uploadersByIsp.get(isp).add(device);
      }
    }
    for (int isp = 0; isp < deviceCounts.length; isp++) {
      var copies = new CopyCounts(world);
      double viewerShare = (double) deviceCounts[isp] / uploaders.length;
      List<DeviceGroup.Device> members = uploadersByIsp.get(isp);
      int groupCount = Math.ceilDiv(members.size(), MAX_GROUP_SIZE);
      for (int i = 0; i < groupCount; i++) {
        groups.add(
            new DeviceGroup(
                world,
                totals,
                copies,
                members.subList(
                    (int) ((long) i * members.size() / groupCount),
                    (int) ((i + 1L) * members.size() / groupCount)),
                viewerShare,
                PARTITION_COUNT,
                world.seeds().createRandom("guided history", groups.size())));
        groupsByIsp.put(isp, groups.getLast());
      }
    }
  }

  private void runSteps(ForkJoinPool pool) {
    double uploaderShare =
        (double) groups.stream().mapToInt(DeviceGroup::getDeviceCount).sum() / uploaders.length;
    double stepHours = STEP_MS / 3_600_000.0;
    double decay = StrictMath.exp(-stepHours / DEMAND_MEMORY_HOURS);
    double[] playedCounts = new double[totals.fetchRates().length];
    double observedHours = 0;
    for (long timeMs = 0; !groups.stream().allMatch(DeviceGroup::isComplete); timeMs += STEP_MS) {
      long startMs = timeMs;
      runTasks(pool, groups.size(), i -> groups.get(i).runStep(startMs, startMs + STEP_MS));
      runTasks(
          pool,
          PARTITION_COUNT,
          partition -> groups.forEach(group -> group.publishChanges(partition, playedCounts)));
      observedHours += stepHours;
      for (int titleId = 0; titleId < playedCounts.length; titleId++) {
        double viewCount =
            playedCounts[titleId]
                / uploaderShare
                / world.titles().getTitle(titleId).getPieceCount();
        // A device that asks for a title's value is itself evidence of one view.
        totals.fetchRates()[titleId] = Math.max(1, viewCount) / observedHours;
        playedCounts[titleId] *= decay;
      }
      observedHours *= decay;
    }
    groups.forEach(DeviceGroup::finish);
  }

  private static void runTasks(ForkJoinPool pool, int taskCount, IntConsumer task) {
    IntStream.range(0, taskCount)
        .mapToObj(index -> pool.submit(() -> task.accept(index)))
        .toList()
        .forEach(ForkJoinTask::join);
  }
}
