package com.sowatch.cli.nat;

import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Reachability;

/** The routers of a peer that holds a title, and of the title's only viewer. */
record Pair(RouterKind source, RouterKind viewer, Variant variant) {
  /** Where the two are, or whose router restarts in mid-play and with what result. */
  enum Variant {
    SEPARATE_HOMES,
    SHARED_ROUTER,
    NEW_SOURCE_PORT,
    NEW_SOURCE_ADDRESS,
    NEW_VIEWER_PORT,
    NEW_VIEWER_ADDRESS,
    /** An open third viewer, which holds none of the pieces that the viewer needs, is online. */
    WITH_RELAY,
    /** That relay closes in mid-play, and a second one starts. */
    RELAY_LEAVES,
    /** The same, but the first relay's event loop stops, so its connections stay open. */
    RELAY_STALLS;

    boolean changesMapping() {
      return this != SEPARATE_HOMES && this != SHARED_ROUTER && !hasRelay();
    }

    boolean hasRelay() {
      return this == WITH_RELAY || this == RELAY_LEAVES || this == RELAY_STALLS;
    }
  }

  Reachability getSourceClass() {
    return source == RouterKind.ACCEPTING_INPUT
        ? Reachability.INDEPENDENT_MAPPING
        : Reachability.valueOf(source.name());
  }

  boolean canConnect() {
    return variant == Variant.SHARED_ROUTER || variant.hasRelay() || source.canServe(viewer);
  }

  /** Returns whether something fails in mid-play. */
  boolean hasFault() {
    return variant.changesMapping() || (variant.hasRelay() && variant != Variant.WITH_RELAY);
  }
}
