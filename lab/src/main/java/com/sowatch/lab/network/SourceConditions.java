package com.sowatch.lab.network;

import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.ViewerProfile.Behaviour;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The rate and the next fault of every source, from which protocol viewers compute their transfers
 * without sending it a message. Thread-safe. See journal/protocol-viewers.md.
 */
public final class SourceConditions {
  /** What is wrong with a source between the times of a {@link Condition}. */
  enum Fault {
    NONE,
    UNREACHABLE,
    SLOW,
    CORRUPT,
    NOT_HELD,
    /** The leases from before the start name a former process or address. */
    STALE_LEASES
  }

  /** Times are run times, and are stored to {@link #TIME_UNIT_MS}. */
  record Condition(int bytesPerMs, Fault fault, long startMs, long endMs) {
    long encode() {
      long times = encodeTime(startMs) << TIME_BITS | encodeTime(endMs);
      long rate = Math.min(bytesPerMs, MAX_BYTES_PER_MS);
      return rate << RATE_SHIFT | (long) FAULTS.indexOf(fault) << FAULT_SHIFT | times;
    }

    static Condition decode(long bits) {
      return new Condition(
          (int) (bits >>> RATE_SHIFT),
          FAULTS.get((int) (bits >>> FAULT_SHIFT) & ((1 << FAULT_BITS) - 1)),
          (bits >>> TIME_BITS & MAX_TIME) * TIME_UNIT_MS,
          (bits & MAX_TIME) * TIME_UNIT_MS);
    }

    private static long encodeTime(long timeMs) {
      return Math.clamp(timeMs / TIME_UNIT_MS, 0, MAX_TIME);
    }
  }

  static final int TIME_UNIT_MS = 64;

  private static final List<Fault> FAULTS = List.of(Fault.values());
  private static final int FAULT_BITS = 3;
  private static final int TIME_BITS = 22;
  private static final int FAULT_SHIFT = 2 * TIME_BITS;
  private static final int RATE_SHIFT = FAULT_SHIFT + FAULT_BITS;
  private static final long MAX_TIME = (1 << TIME_BITS) - 1;
  private static final int MAX_BYTES_PER_MS = (1 << (Long.SIZE - RATE_SHIFT)) - 1;
  private static final int PAGE_LENGTH = 1 << 16;

  /** This many consecutive host groups use the table. */
  final int groupCount;

  private final AtomicReferenceArray<AtomicLongArray> pages =
      new AtomicReferenceArray<>(Math.ceilDiv(Integer.MAX_VALUE, PAGE_LENGTH));

  public SourceConditions(int groupCount) {
    this.groupCount = groupCount;
  }

  /** Returns the current or next fault of a viewer that leaves at {@code endMs}. */
  static Condition computeViewerCondition(ViewerHost viewer, long endMs, long nowMs) {
    ViewerProfile profile = viewer.profile;
    double mbit =
        profile.slotCount() == 0 ? 0 : profile.uplinkMbit() * profile.estimateFreeUplinkShare(1);
    int bytesPerMs = (int) FairShare.toBytesPerMs(mbit);
    if (profile.behaviour() == Behaviour.SLOW
        && mbit * profile.faults().slowFactor()
            < viewer.group.world.scenario().viewers().slotMbit()) {
      long changeMs = viewer.findUplinkChangeMs(nowMs);
      boolean isSlow = profile.getUplinkMbit(viewer.peerId, nowMs) < profile.uplinkMbit();
      long slowEndMs = isSlow ? changeMs : viewer.findUplinkChangeMs(changeMs);
      if (slowEndMs < endMs) {
        return new Condition(
            bytesPerMs,
            Fault.SLOW,
            slowEndMs - profile.faults().slowDuration().toMillis(),
            slowEndMs);
      }
    }
    return switch (profile.behaviour()) {
      case UNREACHABLE -> new Condition(bytesPerMs, Fault.UNREACHABLE, 0, Alarm.NEVER);
      case CORRUPT -> new Condition(bytesPerMs, Fault.CORRUPT, 0, Alarm.NEVER);
      case FALSE_HOLDINGS -> new Condition(bytesPerMs, Fault.NOT_HELD, 0, Alarm.NEVER);
      case NORMAL, SLOW, FALSE_ACCUSATIONS ->
          new Condition(bytesPerMs, Fault.UNREACHABLE, endMs, Alarm.NEVER);
    };
  }

  /** An unknown source has the rate 0 and no fault. */
  Condition getCondition(long sourceId) {
    return Condition.decode(getBits(sourceId));
  }

  long getBits(long sourceId) {
    int serial = PeerIds.getSerial(sourceId);
    AtomicLongArray page = pages.get(serial / PAGE_LENGTH);
    return page == null ? 0 : page.get(serial % PAGE_LENGTH);
  }

  /** {@code bits} are from {@link Condition#encode}. */
  void putBits(long sourceId, long bits) {
    int serial = PeerIds.getSerial(sourceId);
    if (pages.get(serial / PAGE_LENGTH) == null) {
      pages.compareAndSet(serial / PAGE_LENGTH, null, new AtomicLongArray(PAGE_LENGTH));
    }
    pages.get(serial / PAGE_LENGTH).set(serial % PAGE_LENGTH, bits);
  }
}
