package com.sowatch.lab.workload;

/**
 * The ids of simulated hosts. An id encodes the host's role and location, so that any thread or
 * machine can compute round trips and routes without shared state.
 */
public final class PeerIds {
  private static final int SERVER_BIT = 1 << 16;
  private static final int SERIAL_SHIFT = 17;

  private PeerIds() {}

  /** Returns the id of a host; {@code serial} is positive and unique among all hosts. */
  public static long createId(int serial, boolean isServer, int location) {
    return (long) serial << SERIAL_SHIFT | (isServer ? SERVER_BIT : 0) | location;
  }

  public static boolean isServer(long peerId) {
    return (peerId & SERVER_BIT) != 0;
  }

  /** Returns the network group in which the host really is, whatever a map says. */
  public static int getLocation(long peerId) {
    return (int) peerId & (SERVER_BIT - 1);
  }

  public static int getSerial(long peerId) {
    return (int) (peerId >>> SERIAL_SHIFT);
  }

  /** Returns the index of the host group that runs the host. */
  public static int findHostGroup(long peerId, int hostGroupCount) {
    return getSerial(peerId) % hostGroupCount;
  }
}
