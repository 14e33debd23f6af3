package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.tracker.control.ControlBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The maps and subscriptions of a backup. */
public final class MapBackup {
  public static final String DIRECTORY_NAME = "maps";

  final MapVersion version;
  final Map<String, Subscription> subscriptions;

  /**
   * Throws {@link IOException} unless {@code directory} yields the version that {@code table}
   * names.
   */
  public MapBackup(Path directory, ControlBackup table) throws IOException {
    version = new MapStore(directory).recoverLatestVersion();
    long headVersion =
        VersionInfo.parseVersion(table.getValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY));
    if (version.getVersion() < headVersion) {
      throw new IOException("map version " + headVersion + " is missing or damaged");
    }
    subscriptions = Subscriptions.parseSubscriptions(table::getValues);
  }

  /** Returns {@code base} with this backup's sources {@code names}, or without those it lacks. */
  MapSources replaceSources(MapSources base, List<String> names) {
    var result = new TreeMap<>(base.sourcesByName());
    for (String name : names) {
      var source = version.sources().sourcesByName().get(name);
      if (source != null) {
        result.put(name, source);
      } else if (!subscriptions.containsKey(name) && !name.equals(MapSources.OPERATOR)) {
        result.remove(name);
      }
    }
    return new MapSources(result);
  }

  public long getVersion() {
    return version.getVersion();
  }
}
