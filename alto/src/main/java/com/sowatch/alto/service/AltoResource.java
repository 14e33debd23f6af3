package com.sowatch.alto.service;

import com.sowatch.alto.json.VersionTag;
import org.jspecify.annotations.Nullable;

/** The resources that Sowatch serves. The id is also the last segment of the URI. */
public enum AltoResource {
  DIRECTORY("directory", "directory", null),
  NETWORK_MAP(VersionTag.NETWORK_MAP_ID, "networkmap", null),
  COST_MAP(VersionTag.COST_MAP_ID, "costmap", null),
  FILTERED_NETWORK_MAP("filtered-network-map", "networkmap", "networkmapfilter"),
  FILTERED_COST_MAP("filtered-cost-map", "costmap", "costmapfilter"),
  ENDPOINT_PROPERTY("endpoint-property", "endpointprop", "endpointpropparams"),
  ENDPOINT_COST("endpoint-cost", "endpointcost", "endpointcostparams"),
  UPDATES("updates", null, "updatestreamparams");

  public static final String ERROR_MEDIA_TYPE = formatMediaType("error");
  public static final String CONTROL_MEDIA_TYPE = formatMediaType("updatestreamcontrol");
  public static final String MERGE_PATCH_MEDIA_TYPE = "application/merge-patch+json";
  public static final String JSON_PATCH_MEDIA_TYPE = "application/json-patch+json";

  private final String id;
  private final String mediaType;
  private final @Nullable String requestMediaType;

  AltoResource(String id, @Nullable String responseName, @Nullable String requestName) {
    this.id = id;
    this.mediaType = responseName == null ? "text/event-stream" : formatMediaType(responseName);
    this.requestMediaType = requestName == null ? null : formatMediaType(requestName);
  }

  private static String formatMediaType(String name) {
    return "application/alto-" + name + "+json";
  }

  public String getId() {
    return id;
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns the media type of the POST body, or null for a GET resource. */
  public @Nullable String getRequestMediaType() {
    return requestMediaType;
  }
}
