package com.sowatch.lab.history;

/** An eviction rule that needs no knowledge of other devices. */
public interface TitleValues {
  /** Returns the device's retention value for the title. */
  int computeValue(long peerId, int titleId, boolean isPlaying);
}
