package com.sowatch.core.index;

/** A member's position on the map, valid if {@code locationsVersion} is the {@link Locator}'s. */
public final class Location {
  public int locationsVersion;
  public int group;
  public long localityKey;
}
