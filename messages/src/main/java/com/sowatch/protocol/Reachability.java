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
  UDP_BLOCKED;

  /** Returns false if a viewer of this class cannot reach {@code source} through its router. */
  public boolean canFetchFrom(Reachability source) {
    return switch (source) {
      case UNKNOWN, OPEN -> true;
      case INDEPENDENT_MAPPING -> !needsOpenSource();
      case DEPENDENT_MAPPING -> this == OPEN;
      case UDP_BLOCKED -> false;
    };
  }

  public boolean needsOpenSource() {
    return this == DEPENDENT_MAPPING || this == UDP_BLOCKED;
  }
}
