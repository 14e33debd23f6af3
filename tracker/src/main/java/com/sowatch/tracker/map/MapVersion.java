package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;

/** A version that is ready to serve. */
record MapVersion(VersionInfo info, MapSources sources, MapTopology topology) {
  static final MapVersion EMPTY =
      new MapVersion(VersionInfo.EMPTY, MapSources.EMPTY, MapTopology.EMPTY);

  static MapVersion createVersion(VersionInfo info, MapSources sources) {
    return new MapVersion(
        info, sources, new MapTopology(info.version(), sources.computeEffectiveMaps()));
  }

  long getVersion() {
    return info.version();
  }
}
