package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Viewers;
import com.sowatch.protocol.Hashing;

/**
 * A viewer's equipment and behaviour.
 *
 * @param faults the parameters of {@code behaviour}
 */
public record ViewerProfile(
    String className,
    int location,
    int slotCount,
    double uplinkMbit,
    double downlinkMbit,
    int cachePieceCount,
    Behaviour behaviour,
    Viewers.Faults faults) {
  /** See {@link Viewers.Faults}. */
  public enum Behaviour {
    NORMAL,
    UNREACHABLE,
    SLOW,
    CORRUPT,
    FALSE_HOLDINGS,
    FALSE_ACCUSATIONS;

    /** Returns whether the viewer is an honest, reachable source. */
    public boolean isUsableSource() {
      return this != UNREACHABLE && this != CORRUPT && this != FALSE_HOLDINGS;
    }
  }

  /**
   * How often each other slot of a peer is in use during an upload. See
   * journal/protocol-viewers.md.
   */
  private static final double SLOT_UTILIZATION = 0.25;

  /** Returns the share of the uplink that is left by {@code uploadShare} of the other uploads. */
  public double estimateFreeUplinkShare(double uploadShare) {
    return 1 / (1 + uploadShare * SLOT_UTILIZATION * Math.max(0, slotCount - 1));
  }

  public ViewerProfile withEquipment(
      int newSlotCount, double newUplinkMbit, double newDownlinkMbit, int newCachePieceCount) {
    return new ViewerProfile(
        className,
        location,
        newSlotCount,
        newUplinkMbit,
        newDownlinkMbit,
        newCachePieceCount,
        behaviour,
        faults);
  }

  /** Returns the uplink of viewer {@code peerId}, which is lower during its slow periods. */
  public double getUplinkMbit(long peerId, long nowMs) {
    boolean isSlow =
        behaviour == Behaviour.SLOW
            && getSlowPhaseMs(peerId, nowMs) < faults.slowDuration().toMillis();
    return uplinkMbit * (isSlow ? faults.slowFactor() : 1);
  }

  /** Returns when {@link #getUplinkMbit} changes next, or {@code Long.MAX_VALUE}. */
  public long findUplinkChangeMs(long peerId, long nowMs) {
    if (behaviour != Behaviour.SLOW) {
      return Long.MAX_VALUE;
    }
    long phaseMs = getSlowPhaseMs(peerId, nowMs);
    long slowMs = faults.slowDuration().toMillis();
    return nowMs - phaseMs + (phaseMs < slowMs ? slowMs : faults.slowPeriod().toMillis());
  }

  private long getSlowPhaseMs(long peerId, long nowMs) {
    return Math.floorMod((Hashing.mixBits(peerId) >>> 2) + nowMs, faults.slowPeriod().toMillis());
  }
}
