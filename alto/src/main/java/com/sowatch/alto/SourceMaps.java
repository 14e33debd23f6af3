package com.sowatch.alto;

/**
 * A pair of maps as its publisher supplied it. The JSON text of each map's "meta" member is kept,
 * because later patches modify it and its tags identify the publisher's version.
 */
public record SourceMaps(MapPair maps, String networkMeta, String costMeta) {
  public static final SourceMaps EMPTY = new SourceMaps(MapPair.EMPTY, "{}", "{}");
}
