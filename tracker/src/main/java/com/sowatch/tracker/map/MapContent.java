package com.sowatch.tracker.map;

import com.google.common.primitives.ImmutableIntArray;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;

/** What a version stores. The locality codes depend on earlier versions, so they are part of it. */
record MapContent(MapSources sources, ImmutableIntArray localityCodes) {
  static final MapContent EMPTY =
      new MapContent(MapSources.EMPTY, MapTopology.EMPTY.getLocalityCodes());
}
