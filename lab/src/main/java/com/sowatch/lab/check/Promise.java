package com.sowatch.lab.check;

import java.util.Locale;

/** The violation counters of a report. */
public enum Promise {
  HASH,
  SLOTS,
  MAP_VERSION,
  DURABILITY,
  SILENCE,
  LIVE_SOURCE;

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
