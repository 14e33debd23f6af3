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

  private FollowedMaps() {}

  /** Returns {@code current} if the subscription published it; otherwise its tags mean nothing. */
  public static SourceMaps selectResumeBase(SourceMaps current, String subscriptionId) {
    String id = JsonFields.parseMeta(current.costMeta()).path(SUBSCRIPTION_MEMBER).asString("");
    return id.equals(subscriptionId) ? current : SourceMaps.EMPTY;
  }

  /** Returns {@code received} in the form to publish after {@code current}. */
  public static SourceMaps markMaps(
      SourceMaps received, SourceMaps current, String subscriptionId) {
    ObjectNode oldMeta = JsonFields.parseMeta(selectResumeBase(current, subscriptionId).costMeta());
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
    meta.put(SUBSCRIPTION_MEMBER, subscriptionId);
    return new SourceMaps(received.maps(), received.networkMeta(), meta.toString());
  }
}
