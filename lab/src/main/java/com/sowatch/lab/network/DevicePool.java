package com.sowatch.lab.network;

import com.sowatch.lab.history.CacheHistory;
import com.sowatch.lab.history.StoredCache;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.workload.Devices;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host group's devices, and the state that each keeps while it is offline. */
final class DevicePool {
  private static final int MAX_DRAW_COUNT = 10_000;

  private record StoredState(StoredCache cache, long mapVersion, long endMs) {}

  private final World world;
  private final Devices devices;
  private final CacheHistory history;
  private final RandomGenerator random;
  private final int groupCount;

  /** The group's devices are this one and every {@code groupCount}th after it. */
  private final int firstDeviceIndex;

  /** Each device can start a session after this time. */
  private final long[] sessionEndTimesMs;

  /** Null until the device has had a session in this run. */
  private final @Nullable StoredState[] states;

  DevicePool(World world, CacheHistory history, int groupIndex, int groupCount) {
    this.world = world;
    this.history = history;
    this.groupCount = groupCount;
    devices = world.devices();
    random = world.seeds().createRandom("device pool", groupIndex);
    firstDeviceIndex = Math.floorMod(groupIndex - devices.getFirstSerial(), groupCount);
    int count = Math.ceilDiv(Math.max(0, devices.getCount() - firstDeviceIndex), groupCount);
    sessionEndTimesMs = new long[count];
    states = new StoredState[count];
  }

  /** Assigns {@code session} to a random offline device. Returns null if none is selected. */
  @Nullable ViewerPlan createPlan(
      ViewerPlan.Kind kind, Selector selector, Session session, long nowMs) {
    for (int i = 0; i < MAX_DRAW_COUNT && states.length > 0; i++) {
      int index = random.nextInt(states.length);
      if (sessionEndTimesMs[index] >= nowMs) {
        continue;
      }
      int deviceIndex = firstDeviceIndex + index * groupCount;
      ViewerProfile profile = devices.createProfile(deviceIndex);
      if (world.geography().isSelected(selector, profile.location())
          && (selector.className() == null || selector.className().equals(profile.className()))) {
        sessionEndTimesMs[index] = session.endMs();
        StoredState state = states[index];
        if (state == null) {
          List<Session.Run> playedRuns = session.findPlayedRuns(nowMs, Integer.MAX_VALUE);
          state = new StoredState(history.createCache(deviceIndex, profile, playedRuns), 0, 0);
        }
        // An initial viewer's process started with its session, before the run.
        boolean isRestart = states[index] != null || session.steps().getFirst().timeMs() == nowMs;
        return new ViewerPlan(
            devices.createPeerId(deviceIndex, profile),
            kind,
            profile,
            session,
            state.cache(),
            state.mapVersion(),
            isRestart,
            state.endMs());
      }
    }
    return null;
  }

  void onViewerStarted(ViewerHost viewer) {
    int index = findIndex(viewer.peerId);
    if (index >= 0) {
      sessionEndTimesMs[index] = Long.MAX_VALUE; // An event may prolong the session.
    }
  }

  void onViewerEnded(ViewerHost viewer, long nowMs) {
    int index = findIndex(viewer.peerId);
    if (index >= 0) {
      // A viewer that has crashed may restart until its session ends.
      sessionEndTimesMs[index] = Math.max(nowMs, viewer.session.endMs());
      states[index] = new StoredState(viewer.storeCache(), viewer.mapVersion, nowMs);
    }
  }

  private int findIndex(long peerId) {
    int deviceIndex = PeerIds.getSerial(peerId) - devices.getFirstSerial();
    return deviceIndex < devices.getCount() ? deviceIndex / groupCount : -1;
  }
}
