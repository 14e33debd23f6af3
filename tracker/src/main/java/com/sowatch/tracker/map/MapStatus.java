package com.sowatch.tracker.map;

import com.sowatch.alto.MapSummary;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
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
    MapSummary summary,
    Map<String, MapSummary> feeds,
    Map<String, Upstream> upstreams) {

  /** {@code status} is "connecting", "streaming", "polling" or the cause of the last failure. */
  public record Upstream(URI directoryUrl, String status) {
    /** Keeps only origins. The status may have been stored with whole URLs. */
    public Upstream {
      directoryUrl = URI.create(Urls.formatOrigin(directoryUrl));
      status = Urls.redactUrls(status);
    }
  }
}
