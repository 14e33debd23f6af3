package com.sowatch.lab.history;

import com.sowatch.core.retention.RetentionModel;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.RouterKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** The earlier sessions of some uploaders of one ISP, under the tracker's guidance. */
final class DeviceGroup {
  /** An uploader. */
  static final class Device {
    private final BlockCache cache;
    private final RouterKind router;
    private long sessionEndMs = Long.MIN_VALUE;

    Device(BlockCache cache, RouterKind router) {
      this.cache = cache;
      this.router = router;
    }
  }

  /** The knowledge of all ISPs, as of the previous step. Only the steps' coordinator changes it. */
  @SuppressWarnings("ArrayRecordComponent") // Shared on purpose, and never compared.
  record Totals(CopyCounts copies, double[] fetchRates, BitSet multiSlotTitleIds) {}

  private record OnlineDevice(Device device, Session session) {}

  private final class RouterGuide implements BlockCache.Guide {
    private final int packedCopy;
    private final double restrictedShare;

    RouterGuide(RouterKind router) {
      boolean isOpen = router == RouterKind.OPEN;
      packedCopy = router.canServe(RouterKind.OPEN) ? CopyCounts.packCopy(isOpen) : 0;
      var mix = world.scenario().network().reachability();
      restrictedShare = isOpen ? mix.dependentMapping() + mix.udpBlocked() : 0;
    }

    @Override
    public int computeValue(int titleId, int block, boolean isCounted) {
      int own = isCounted ? packedCopy : 0;
      int local = copies.getPackedCounts(titleId, block) - own;
      int total = totals.copies().getPackedCounts(titleId, block) - own;
      double fetchRate = totals.fetchRates()[titleId];
      return RetentionModel.computeValue(
          viewerShare * fetchRate,
          fetchRate,
          new RetentionModel.Copies(
              CopyCounts.getCount(local),
              CopyCounts.getOpenCount(local),
              CopyCounts.getCount(total),
              CopyCounts.getOpenCount(total)),
          restrictedShare,
          totals.multiSlotTitleIds().get(titleId));
    }

    @Override
    public void addCopies(int titleId, int block, int delta) {
      if (isFinished || packedCopy == 0) {
        return;
      }
      IntArrayList changes = copyChanges.get(titleId % copyChanges.size());
      changes.addInt(titleId);
      changes.addInt(block);
      changes.addInt(delta * packedCopy);
    }
  }

  private static final int MAX_DRAW_COUNT = 8;

  long sampleCount;
  long localMissCount;
  long globalMissCount;

  private final World world;
  private final Totals totals;
  private final List<Device> devices;
  private final double viewerShare;
  private final RandomGenerator random;

  /** Those of the ISP, as of the previous step. */
  private final CopyCounts copies;

  private final Map<RouterKind, RouterGuide> guides = new EnumMap<>(RouterKind.class);
  private final List<OnlineDevice> onlineDevices = new ArrayList<>();

  /** What {@link Totals} lacks, partitioned by title id: a title id, a block and packed counts. */
  private final List<IntArrayList> copyChanges;

  /** The same for demand: a title id and a number of pieces. */
  private final List<IntArrayList> playedCounts;

  private final double arrivalGapMs;
  private double arrivalMs;
  private long arrivalCount;
  private boolean isFinished;

  DeviceGroup(
      World world,
      Totals totals,
      CopyCounts copies,
      List<Device> devices,
      double viewerShare,
      int partitionCount,
      RandomGenerator random) {
    this.world = world;
    this.totals = totals;
    this.devices = devices;
    this.viewerShare = viewerShare;
    this.random = random;
    this.copies = copies;
    for (RouterKind router : RouterKind.values()) {
      guides.put(router, new RouterGuide(router));
    }
    copyChanges = Stream.generate(IntArrayList::new).limit(partitionCount).toList();
    playedCounts = Stream.generate(IntArrayList::new).limit(partitionCount).toList();
    double onlineShare = world.scenario().getViewerCount() / world.devices().getCount();
    arrivalGapMs = world.population().getArrivalGapMs(onlineShare * devices.size());
  }

  int getDeviceCount() {
    return devices.size();
  }

  /** Returns whether every device has finished its earlier sessions, and started one more. */
  boolean isComplete() {
    return hasStartedSessions(world.devices().getEarlierSessionCount() + 1);
  }

  private boolean hasStartedSessions(int sessionCount) {
    return arrivalCount >= (long) devices.size() * sessionCount;
  }

  /** Advances every online device from {@code startMs} to {@code endMs}. */
  void runStep(long startMs, long endMs) {
    for (; arrivalMs < endMs; arrivalMs += arrivalGapMs * random.nextExponential()) {
      startSession((long) arrivalMs);
    }
    onlineDevices.removeIf(online -> !advanceDevice(online, startMs, endMs));
  }

  /** Devices take turns in a new random order on each pass, so all have equally many sessions. */
  private void startSession(long nowMs) {
    int index = (int) (arrivalCount % devices.size());
    for (int i = 0; i < MAX_DRAW_COUNT; i++) {
      Collections.swap(devices, index, random.nextInt(index, devices.size()));
      Device device = devices.get(index);
      if (device.sessionEndMs < nowMs - GuidedHistory.STEP_MS) {
        arrivalCount++;
        Session session = world.population().sampleSession(nowMs, null, null, random);
        device.sessionEndMs = session.endMs();
        onlineDevices.add(new OnlineDevice(device, session));
        return;
      }
    }
  }

  /** Returns whether the device is still online. */
  private boolean advanceDevice(OnlineDevice online, long startMs, long endMs) {
    BlockCache cache = online.device().cache;
    Session session = online.session();
    for (Session.Run run : session.findRunsBetween(startMs, endMs)) {
      if (hasStartedSessions(world.devices().getEarlierSessionCount())) {
        countMisses(run, online.device().router);
      }
      cache.playPieces(run.titleId(), run.start(), run.end());
      IntArrayList counts = playedCounts.get(run.titleId() % playedCounts.size());
      counts.addInt(run.titleId());
      counts.addInt(run.end() - run.start());
    }
    RouterGuide guide = getGuide(online.device());
    cache.applyGuide(guide);
    boolean isOnline = session.endMs() > endMs;
    cache.updateCounts(guide, isOnline);
    return isOnline;
  }

  /** Adds this step's changes of one partition of the titles to the totals. */
  void publishChanges(int partition, double[] playedCountsByTitle) {
    IntArrayList changes = copyChanges.get(partition);
    for (int i = 0; i < changes.size(); i += 3) {
      totals
          .copies()
          .addPackedCounts(changes.getInt(i), changes.getInt(i + 1), changes.getInt(i + 2));
      copies.addPackedCounts(changes.getInt(i), changes.getInt(i + 1), changes.getInt(i + 2));
    }
    changes.clear();
    IntArrayList counts = playedCounts.get(partition);
    for (int i = 0; i < counts.size(); i += 2) {
      playedCountsByTitle[counts.getInt(i)] += counts.getInt(i + 1);
    }
    counts.clear();
  }

  /** Call after the last step. The copies of the online devices stay counted, and stay constant. */
  void finish() {
    isFinished = true;
    onlineDevices.clear();
  }

  /**
   * Returns the device's cache after it has also played {@code runs}. Call after {@link #finish}.
   */
  StoredCache createCache(Device device, List<Session.Run> runs) {
    BlockCache cache = device.cache.copy();
    for (Session.Run run : runs) {
      int stepPieceCount =
          Math.ceilDiv(
              GuidedHistory.STEP_MS, world.titles().getTitle(run.titleId()).pieceDurationMs());
      for (int start = run.start(); start < run.end(); start += stepPieceCount) {
        cache.playPieces(run.titleId(), start, Math.min(run.end(), start + stepPieceCount));
        cache.applyGuide(getGuide(device));
      }
    }
    return cache.toStoredCache();
  }

  private RouterGuide getGuide(Device device) {
    return Objects.requireNonNull(guides.get(device.router));
  }

  /** Samples the middle piece of each block. */
  private void countMisses(Session.Run run, RouterKind router) {
    IntUnaryOperator countUsable =
        RouterKind.INDEPENDENT_MAPPING.canServe(router)
            ? CopyCounts::getCount
            : CopyCounts::getOpenCount;
    int size = RetentionModel.BLOCK_PIECE_COUNT;
    for (int block = Math.ceilDiv(run.start() - size / 2, size);
        block * size + size / 2 < run.end();
        block++) {
      sampleCount++;
      localMissCount +=
          countUsable.applyAsInt(copies.getPackedCounts(run.titleId(), block)) == 0 ? 1 : 0;
      globalMissCount +=
          countUsable.applyAsInt(totals.copies().getPackedCounts(run.titleId(), block)) == 0
              ? 1
              : 0;
    }
  }
}
