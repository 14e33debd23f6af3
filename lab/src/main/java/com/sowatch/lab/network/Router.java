package com.sowatch.lab.network;

import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** One viewer's NAT for UDP: the remote endpoints that it has sent to, and the port for each. */
final class Router {
  /** Linux's for a flow without a reply, and the shortest that is common in homes. */
  static final int TIMEOUT_SECONDS = 30;

  /** The port of a remote endpoint that has no entry. */
  static final int NO_PORT = -1;

  /** The port of an entry that an unsolicited packet has created for the router itself. */
  private static final int INPUT_PORT = 0;

  private static final int TIME_BITS = 20;
  private static final int KEY_SHIFT = TIME_BITS + Character.SIZE;

  private final RouterKind kind;
  private final int sharedPort;

  /** Each packs a hash of the remote endpoint, the external port and the second of its expiry. */
  private long[] entries = new long[4];

  /** {@code sharedPort} is the external port for all destinations, if the kind has one. */
  Router(RouterKind kind, int sharedPort) {
    this.kind = kind;
    this.sharedPort = sharedPort;
  }

  static int drawPort(RandomGenerator random) {
    return random.nextInt(1_024, 65_536);
  }

  /** Opens the filter for {@code destination}, and returns the packet's external port. */
  int translateOutbound(Endpoint destination, RandomGenerator random, long nowMs) {
    int port = findPort(destination, nowMs);
    if (port == INPUT_PORT || (port == NO_PORT && kind == RouterKind.DEPENDENT_MAPPING)) {
      port = drawPort(random);
    } else if (port == NO_PORT) {
      port = sharedPort;
    }
    putEntry(destination, port, nowMs);
    return port;
  }

  /** Returns whether a packet from {@code origin} to the external {@code port} is forwarded. */
  boolean admitInbound(Endpoint origin, int port, long nowMs) {
    int mappedPort = findPort(origin, nowMs);
    if (kind == RouterKind.ACCEPTING_INPUT && port == sharedPort && mappedPort <= INPUT_PORT) {
      putEntry(origin, INPUT_PORT, nowMs);
    }
    return mappedPort == port && port > INPUT_PORT;
  }

  /** Returns the external port for {@code remote}, which is not positive if it has none. */
  int findPort(Endpoint remote, long nowMs) {
    long key = computeKey(remote);
    for (long entry : entries) {
      if (entry >>> KEY_SHIFT == key && isLive(entry, nowMs)) {
        return (char) (entry >>> TIME_BITS);
      }
    }
    return NO_PORT;
  }

  private void putEntry(Endpoint remote, int port, long nowMs) {
    long key = computeKey(remote);
    int index = entries.length;
    for (int i = 0; i < entries.length; i++) {
      if (!isLive(entries[i], nowMs)) {
        index = i;
      } else if (entries[i] >>> KEY_SHIFT == key) {
        index = i;
        break;
      }
    }
    if (index == entries.length) {
      entries = Arrays.copyOf(entries, index + index / 2);
    }
    entries[index] = key << KEY_SHIFT | (long) port << TIME_BITS | nowMs / 1_000 + TIMEOUT_SECONDS;
  }

  private static boolean isLive(long entry, long nowMs) {
    return nowMs / 1_000 < (entry & (1 << TIME_BITS) - 1);
  }

  /**
   * Omits which of its addresses a host has, since a real tracker's notice cannot name that. In a
   * simulation, a router with a new address has new ports too.
   */
  private static long computeKey(Endpoint remote) {
    long addressHash =
        Hashing.mixBits(Hashing.mixBits(remote.addressHigh()) + (int) remote.addressLow());
    return Hashing.mixBits(addressHash + remote.port()) >>> KEY_SHIFT;
  }
}
