package com.sowatch.admin;

/**
 * The Unix time that a cluster's map and routing versions have reached, with a tracker's MAC. A
 * later restore must exceed it, whatever its clocks say.
 */
public record VersionTime(long timeMs, String signature) {
  public VersionTime {
    if (signature == null) {
      throw new IllegalArgumentException("signature is required");
    }
  }
}
