package com.sowatch.admin;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A follower's request for one page of the catalogue.
 *
 * @param position of the follower's copy, or null for a snapshot. Without a {@link FollowerState},
 *     it confirms the copy's withdrawals
 * @param cursor from the previous page
 */
public record CataloguePoll(
    String followerId, @Nullable CataloguePosition position, @Nullable Cursor cursor) {
  /** The message of status 503 for a position or a cursor that is not in a tracker's history. */
  public static final String UNKNOWN_POSITION =
      "this tracker's copy of the catalogue lacks the poll's position";

  /** The message of status 503 for a download that must wait for others. */
  public static final String NO_FREE_SLOT = "this tracker's download slots are all in use";

  private static final Pattern FOLLOWER_ID = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,200}");

  /** The last record of a page, in the history that includes {@code head}. */
  public record Cursor(CataloguePosition head, long sequence, int titleId) {
    public Cursor {
      if (head == null) {
        throw new IllegalArgumentException("cursor.head is required");
      }
    }
  }

  public CataloguePoll {
    checkFollowerId(followerId);
  }

  static void checkFollowerId(String followerId) {
    if (followerId == null || !FOLLOWER_ID.matcher(followerId).matches()) {
      throw new IllegalArgumentException("follower_id must have 1 to 200 printable characters");
    }
  }
}
