package com.sowatch.protocol;

/** What lies between a peer and the Internet, in the terms of RFC 4787. */
public enum Reachability {
  /** Not classified yet, so no pair with this peer is known to fail. */
  UNKNOWN,
  /** It has one mapping for all destinations, and receives from ports that it has not sent to. */
  OPEN,
  /** It has one mapping for all destinations, behind a filter: a NAT or a stateful firewall. */
  INDEPENDENT_MAPPING,
  /** Each destination gets another mapping, so no tracker can tell a peer where to send. */
  DEPENDENT_MAPPING,
  /** It can only open TCP connections. */
  UDP_BLOCKED,
  /** A browser with one mapping for all destinations. It connects only to peers of this class. */
  WEBRTC,
  /** A browser that can connect to no peer, or any viewer that has turned peers off. */
  SERVERS_ONLY;

  /** Returns false if a viewer of this class cannot reach {@code source} through its router. */
  public boolean canFetchFrom(Reachability source) {
    return switch (source) {
      case UNKNOWN, OPEN -> !isBrowser();
      case INDEPENDENT_MAPPING -> !needsOpenSource() && !isBrowser();
      case DEPENDENT_MAPPING -> this == OPEN;
      case WEBRTC -> this == WEBRTC;
      case UDP_BLOCKED, SERVERS_ONLY -> false;
    };
  }

  public boolean needsOpenSource() {
    return this == DEPENDENT_MAPPING || this == UDP_BLOCKED;
  }

  public boolean isBrowser() {
    return this == WEBRTC || this == SERVERS_ONLY;
  }

  /** Returns whether a viewer of any class can fetch from a peer of this one. */
  public boolean canUpload() {
    return this != UDP_BLOCKED && this != SERVERS_ONLY;
  }
}
