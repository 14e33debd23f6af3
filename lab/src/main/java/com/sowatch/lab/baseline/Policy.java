package com.sowatch.lab.baseline;

import java.util.Arrays;
import java.util.Locale;

/** How viewers get their sources. */
public enum Policy {
  /** The product. */
  SOWATCH,
  /** 50 random live uploaders of the title, which the viewer ranks with the map. */
  VIEWER_RANKED,
  /** The same, but the viewer keeps its best peers, learns their new pieces, and buffers. */
  VIEWER_RANKED_STICKY,
  /** The list of {@link #VIEWER_RANKED}, unranked. */
  RANDOM,
  /** The 50 cheapest holders, with no reservation. */
  NEAREST,
  /** No peers. */
  SERVERS_ONLY;

  /** Returns the policy with the given {@link #getName name}. */
  public static Policy parseName(String name) {
    return Arrays.stream(values())
        .filter(policy -> policy.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "policy is '%s'; expected one of %s"
                    .formatted(name, Arrays.stream(values()).map(Policy::getName).toList())));
  }

  /** Returns the name on the command line and in reports, such as {@code viewer-ranked}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
