package com.sowatch.tracker.map;

/** A committed {@link MapFile}, as its tracker describes it to another. */
record HistoryEntry(VersionInfo info, boolean isSnapshot) {
  static HistoryEntry fromFile(MapFile file) {
    return new HistoryEntry(file.info(), file.isSnapshot());
  }
}
