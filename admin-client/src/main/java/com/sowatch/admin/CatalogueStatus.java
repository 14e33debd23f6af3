package com.sowatch.admin;

import java.util.List;

/**
 * How the followers' copies differ from the catalogue. The lists of diverged titles and followers
 * may have only the first of them.
 */
public record CatalogueStatus(
    int divergedTitleCount,
    List<String> divergedTitleNames,
    List<String> divergedFollowerIds,
    List<UnconfirmedFollower> unconfirmedFollowers) {
  public static final CatalogueStatus EMPTY =
      new CatalogueStatus(0, List.of(), List.of(), List.of());

  /**
   * A server or account service that may still deliver withdrawn or deleted titles.
   *
   * @param lastPollEpochSecond up to an hour early; 0 if it has never polled
   * @param names the latest of those titles
   */
  public record UnconfirmedFollower(
      String followerId, long lastPollEpochSecond, List<String> names) {}
}
