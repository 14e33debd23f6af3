package com.sowatch.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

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
   * A server or account service that may still deliver withdrawn or deleted titles, or serve
   * revoked subjects.
   *
   * @param lastPollEpochSecond up to an hour early; 0 if it has never polled
   * @param names the latest of those titles
   * @param lacksRevocation null from a tracker of release 0.4.0
   * @param address from which an account service polls, since hosts may share a name
   */
  public record UnconfirmedFollower(
      String followerId,
      long lastPollEpochSecond,
      List<String> names,
      @Nullable Boolean lacksRevocation,
      @Nullable String address) {}
}
