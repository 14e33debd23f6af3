package com.sowatch.launcher;

/** What stands between a host and the Internet, in the terms of RFC 4787. */
public enum RouterKind {
  /** A public address without a filter. */
  OPEN,
  /** One external port for all destinations, with address-and-port-dependent filtering. */
  INDEPENDENT_MAPPING,
  /**
   * Like {@link #INDEPENDENT_MAPPING}, but the router tracks unsolicited packets as its own input.
   * The host's later packets to their sender then leave from another port.
   */
  ACCEPTING_INPUT,
  /** A random external port for each destination. */
  DEPENDENT_MAPPING,
  /** Passes only outbound TCP connections. */
  UDP_BLOCKED;

  /** Returns whether a source behind this kind of router can serve a viewer behind the other. */
  public boolean canServe(RouterKind viewer) {
    return switch (this) {
      case OPEN -> true;
      case INDEPENDENT_MAPPING, ACCEPTING_INPUT ->
          viewer != DEPENDENT_MAPPING && viewer != UDP_BLOCKED;
      case DEPENDENT_MAPPING -> viewer == OPEN;
      case UDP_BLOCKED -> false;
    };
  }
}
