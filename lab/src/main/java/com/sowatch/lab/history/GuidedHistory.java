package com.sowatch.lab.history;

import com.google.common.collect.MapMaker;
import com.sowatch.lab.workload.Devices;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.RouterKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Earlier sessions under the product's guided retention. All uploaders run together, in steps of
 * one refresh of their values. A value depends on the copies that are online at that time and on
 * the demand so far. The result does not depend on the number of threads.
 */
public final class GuidedHistory implements CacheHistory {
  static final int STEP_MS = 300_000;

  private static final int PARTITION_COUNT = 8;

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
  private final IspHistory.Totals totals;
  private final List<IspHistory> isps = new ArrayList<>();

  /** Null for a device that cannot upload, and so gets no values. */
  private final IspHistory.@Nullable Device[] uploaders;

  public GuidedHistory(World world) {
    this.world = world;
    unguidedHistory = TitleValueHistory.createOldestFirst(world);
    totals =
        new IspHistory.Totals(
            new CopyCounts(world), new double[world.scenario().catalogue().titles()]);
    uploaders = new IspHistory.Device[world.devices().getCount()];
    createIsps();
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
    IspHistory.Device device = uploaders[deviceIndex];
    return device == null
        ? unguidedHistory.createCache(deviceIndex, profile, playedRuns)
        : isps.get(world.geography().getIsp(profile.location())).createCache(device, playedRuns);
  }

  public MissShares getMissShares() {
    double sampleCount = isps.stream().mapToLong(isp -> isp.sampleCount).sum();
    return new MissShares(
        isps.stream().mapToLong(isp -> isp.localMissCount).sum() / sampleCount,
        isps.stream().mapToLong(isp -> isp.globalMissCount).sum() / sampleCount);
  }

  private void createIsps() {
    Devices devices = world.devices();
    int[] deviceCounts = new int[world.scenario().network().isps()];
    List<List<IspHistory.Device>> uploadersByIsp =
        Stream.<List<IspHistory.Device>>generate(ArrayList::new)
            .limit(deviceCounts.length)
            .toList();
    for (int index = 0; index < uploaders.length; index++) {
      ViewerProfile profile = devices.createProfile(index);
      int isp = world.geography().getIsp(profile.location());
      RouterKind router =
          world.geography().getRouters().getKind(devices.createPeerId(index, profile));
      deviceCounts[isp]++;
      if (profile.slotCount() > 0 && router.canServe(RouterKind.OPEN)) {
        var device = new IspHistory.Device(new BlockCache(profile.cachePieceCount()), router);
        uploaders[index] = device;
        uploadersByIsp.get(isp).add(device);
      }
    }
    for (int isp = 0; isp < deviceCounts.length; isp++) {
      isps.add(
          new IspHistory(
              world,
              totals,
              uploadersByIsp.get(isp),
              (double) deviceCounts[isp] / uploaders.length,
              PARTITION_COUNT,
              world.seeds().createRandom("guided history", isp)));
    }
  }

  private void runSteps(ForkJoinPool pool) {
    List<IspHistory> largestFirst =
        isps.stream()
            .filter(isp -> isp.getDeviceCount() > 0)
            .sorted(Comparator.comparingInt(IspHistory::getDeviceCount).reversed())
            .toList();
    double uploaderShare =
        (double) isps.stream().mapToInt(IspHistory::getDeviceCount).sum() / uploaders.length;
    double stepHours = STEP_MS / 3_600_000.0;
    double decay = StrictMath.exp(-stepHours / DEMAND_MEMORY_HOURS);
    double[] playedCounts = new double[totals.fetchRates().length];
    double observedHours = 0;
    for (long timeMs = 0; !isps.stream().allMatch(IspHistory::isComplete); timeMs += STEP_MS) {
      long startMs = timeMs;
      runTasks(
          pool, largestFirst.size(), i -> largestFirst.get(i).runStep(startMs, startMs + STEP_MS));
      runTasks(
          pool,
          PARTITION_COUNT,
          partition -> isps.forEach(isp -> isp.publishChanges(partition, playedCounts)));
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
    isps.forEach(IspHistory::finish);
  }

  private static void runTasks(ForkJoinPool pool, int taskCount, IntConsumer task) {
    IntStream.range(0, taskCount)
        .mapToObj(index -> pool.submit(() -> task.accept(index)))
        .toList()
        .forEach(ForkJoinTask::join);
  }
}
