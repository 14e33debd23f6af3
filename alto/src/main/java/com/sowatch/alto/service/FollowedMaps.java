package com.sowatch.alto.service;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.JsonFields;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records in a source's "meta" which subscription published it, so that any tracker can resume that
 * subscription from the stored tags.
 */
public final class FollowedMaps {
  private static final String SUBSCRIPTION_MEMBER = "sowatch-subscription";
  private static final String STALE_TAG_MEMBER = "sowatch-stale-vtag";
  private static final String STALE_NETWORK_TAG_MEMBER = "sowatch-stale-network-vtag";
  private static final String INCOMPLETE_STREAM_MEMBER = "sowatch-incomplete-stream";

  private FollowedMaps() {}

  /** Returns {@code current} if a stream can resume from its tags, else empty maps. */
  public static SourceMaps selectResumeBase(SourceMaps current, String subscriptionId) {
    JsonNode meta = JsonFields.parseMeta(current.costMeta());
    return meta.has(STALE_NETWORK_TAG_MEMBER) || meta.has(INCOMPLETE_STREAM_MEMBER)
        ? SourceMaps.EMPTY
        : selectOwnMaps(current, subscriptionId);
  }

  /** Marks maps that no stream has delivered, so that the next stream must send them. */
  public static SourceMaps markIncompleteStream(SourceMaps polled) {
    ObjectNode meta = JsonFields.parseMeta(polled.costMeta()).put(INCOMPLETE_STREAM_MEMBER, true);
    return new SourceMaps(polled.maps(), polled.networkMeta(), meta.toString());
  }

  /** Returns {@code current} if the subscription published it; otherwise its tags mean nothing. */
  private static SourceMaps selectOwnMaps(SourceMaps current, String subscriptionId) {
    String id = JsonFields.parseMeta(current.costMeta()).path(SUBSCRIPTION_MEMBER).asString("");
    return id.equals(subscriptionId) ? current : SourceMaps.EMPTY;
  }

  /** Returns {@code received} in the form to publish after {@code current}. */
  public static SourceMaps markMaps(
      SourceMaps received, SourceMaps current, String subscriptionId) {
    SourceMaps previous = selectOwnMaps(current, subscriptionId);
    ObjectNode oldMeta = JsonFields.parseMeta(previous.costMeta());
    ObjectNode meta = JsonFields.parseMeta(received.costMeta());
    long oldVersion = oldMeta.path(AltoService.VERSION_MEMBER).asLong(0);
    long version = meta.path(AltoService.VERSION_MEMBER).asLong(oldVersion);
    if (version < oldVersion) {
      throw AltoException.forFieldValue(
          "meta/" + AltoService.VERSION_MEMBER,
          version,
          "is older than the upstream's version " + oldVersion + ", which was already followed");
    }
    // A patch need not change the tag. Quoting such a tag would hide the patches that were missed.
    JsonNode staleTag = oldMeta.has("vtag") ? oldMeta.path("vtag") : oldMeta.path(STALE_TAG_MEMBER);
    boolean isTagReused =
        meta.has("vtag")
            && meta.path("vtag").equals(staleTag)
            && (!oldMeta.has("vtag") || !received.maps().equals(current.maps()));
    if (isTagReused) {
      meta.set(STALE_TAG_MEMBER, meta.remove("vtag"));
    }
    JsonNode networkTag = JsonFields.parseMeta(received.networkMeta()).path("vtag");
    if (networkTag.isObject()
        && networkTag.equals(JsonFields.parseMeta(previous.networkMeta()).path("vtag"))
        && (oldMeta.has(STALE_NETWORK_TAG_MEMBER)
            || !received.maps().network().equals(previous.maps().network()))) {
      meta.put(STALE_NETWORK_TAG_MEMBER, true);
    }
    meta.put(SUBSCRIPTION_MEMBER, subscriptionId);
    return new SourceMaps(received.maps(), received.networkMeta(), meta.toString());
  }
}
