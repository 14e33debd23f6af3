package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Viewers;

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
}
