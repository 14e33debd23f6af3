package com.sowatch.lab.check;

import java.util.Locale;

/** The kinds of client whose exchanges are counted apart. */
public enum ClientKind {
  FULL_VIEWER,
  /** It runs the same logic, but its transfers and its playback are neither checked nor scored. */
  PROTOCOL_VIEWER,
  SERVER;

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
