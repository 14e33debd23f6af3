package com.sowatch.tracker.map;

import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * The active version of one tracker.
 *
 * @param summary the size of the maps, and notes on the defaults that apply
 * @param feeds the size of each ISP's feed
 * @param upstreams the followed server of each source that has one
 */
public record MapStatus(
    VersionInfo active,
    List<String> summary,
    Map<String, String> feeds,
    Map<String, Upstream> upstreams) {

  /** {@code status} is "connecting", "streaming", "polling" or the cause of the last failure. */
  public record Upstream(URI directoryUrl, String status) {}
}
