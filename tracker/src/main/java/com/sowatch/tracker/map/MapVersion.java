package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;

/** A version that is ready to serve. */
record MapVersion(VersionInfo info, MapSources sources, MapTopology topology) {
  static final MapVersion EMPTY =
      new MapVersion(VersionInfo.EMPTY, MapSources.EMPTY, MapTopology.EMPTY);

  static MapVersion createVersion(VersionInfo info, MapContent content) {
    MapSources sources = content.sources();
    return new MapVersion(
        info,
        sources,
        new MapTopology(info.version(), sources.computeEffectiveMaps(), content.localityCodes()));
  }

  MapContent getContent() {
    return new MapContent(sources, topology.getLocalityCodes());
  }

  /** Returns the content of a successor that has {@code nextSources}. */
  MapContent deriveContent(MapSources nextSources) {
    MapTopology next = topology.deriveVersion(getVersion() + 1, nextSources.computeEffectiveMaps());
    return new MapContent(nextSources, next.getLocalityCodes());
  }

  long getVersion() {
    return info.version();
  }
}
