package com.sowatch.source.http;

import java.util.OptionalLong;

/**
 * What a server knows of a title. An account service without trackers compares servers by it.
 *
 * @param version of the title's record; empty if it cannot be compared with other servers'
 * @param ageSeconds since a current tracker confirmed the states; empty if none has
 */
public record TitleStatus(
    boolean isAvailable, boolean isDeleted, OptionalLong version, OptionalLong ageSeconds) {
  /** That of a peer, which has no catalogue. */
  static final TitleStatus UNKNOWN =
      new TitleStatus(true, false, OptionalLong.empty(), OptionalLong.empty());
}
