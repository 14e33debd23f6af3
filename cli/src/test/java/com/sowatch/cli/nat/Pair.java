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
    NEW_VIEWER_ADDRESS;

    boolean changesMapping() {
      return this != SEPARATE_HOMES && this != SHARED_ROUTER;
    }
  }

  Reachability getSourceClass() {
    return source == RouterKind.ACCEPTING_INPUT
        ? Reachability.INDEPENDENT_MAPPING
        : Reachability.valueOf(source.name());
  }

  boolean canConnect() {
    return variant == Variant.SHARED_ROUTER || source.canServe(viewer);
  }
}
