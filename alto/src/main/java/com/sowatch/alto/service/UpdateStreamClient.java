package com.sowatch.alto.service;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.JsonFields;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The client side of one RFC 8895 update stream. It holds a new network map back until the costs
 * for it have arrived. The substream ids are the resource ids.
 */
public final class UpdateStreamClient {
  private final UpstreamResources resources;
  private final EventStreamReader events;
  private final MapDraft draft;
  private boolean isReadingUpdate;

  /** The substreams without a quoted tag, until their first update. */
  private final Set<String> pendingIds = new HashSet<>();

  /** {@code base} must be the maps that were passed to {@link #createRequest}. */
  public UpdateStreamClient(UpstreamResources resources, SourceMaps base, InputStream input) {
    this.resources = resources;
    this.events = new EventStreamReader(input);
    this.draft = new MapDraft(base);
    for (var substream : createRequest(resources, base).path("add").properties()) {
      if (!substream.getValue().has("tag")) {
        pendingIds.add(substream.getKey());
      }
    }
  }

  /** Returns the request that opens a stream. It quotes the tags of {@code base}, if any. */
  public static JsonNode createRequest(UpstreamResources resources, SourceMaps base) {
    ObjectNode request = JsonFields.createObject();
    addSubstream(request, resources.networkId(), base.networkMeta());
    addSubstream(request, resources.costId(), base.costMeta());
    return request;
  }

  private static void addSubstream(ObjectNode request, String resourceId, String meta) {
    ObjectNode substream = request.withObjectProperty("add").putObject(resourceId);
    substream.put("resource-id", resourceId);
    JsonNode vtag = JsonFields.parseMeta(meta).path("vtag");
    // Two resources may have equal tags.
    if (vtag.path("tag").isString() && vtag.path("resource-id").asString("").equals(resourceId)) {
      substream.set("tag", vtag.path("tag"));
    }
  }

  /** Returns false while the server owes a map, or a network map is held back. */
  public boolean hasConsistentMaps() {
    return pendingIds.isEmpty() && draft.hasMatchingCosts();
  }

  public boolean isReadingUpdate() {
    return isReadingUpdate;
  }

  /** Blocks until the next consistent pair of maps. Returns null when the stream ends. */
  public @Nullable SourceMaps readNextMaps() throws IOException {
    for (var event = events.readEvent(); event != null; event = events.readEvent()) {
      int commaIndex = event.type().indexOf(',');
      if (commaIndex >= 0) {
        String mediaType = event.type().substring(0, commaIndex).strip();
        isReadingUpdate = true;
        applyUpdate(mediaType, event.type().substring(commaIndex + 1).strip(), event.data());
        isReadingUpdate = false;
        if (draft.hasMatchingCosts()) {
          return draft.buildMaps();
        }
      } else if (!event.type().equals(AltoResource.CONTROL_MEDIA_TYPE)) {
        throw AltoException.forFieldValue("event", event.type(), "is not an RFC 8895 event type");
      } else if (!JsonInput.readSmallDocument(event.data()).path("stopped").isEmpty()) {
        return null;
      }
    }
    return null;
  }

  private void applyUpdate(String mediaType, String substreamId, InputStream data)
      throws IOException {
    boolean isPatch =
        List.of(AltoResource.MERGE_PATCH_MEDIA_TYPE, AltoResource.JSON_PATCH_MEDIA_TYPE)
            .contains(mediaType);
    pendingIds.remove(substreamId);
    if (substreamId.equals(resources.networkId())) {
      draft.readNetworkMap(data, isPatch);
    } else if (substreamId.equals(resources.costId())) {
      draft.readCostMap(data, isPatch);
    } else {
      throw AltoException.forFieldValue("event", substreamId, "is not a requested substream");
    }
  }
}
