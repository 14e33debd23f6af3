package com.sowatch.admin;

import com.sowatch.http.HttpError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the pages of catalogue updates. After a failure, the next call for the same position
 * continues with the missing page. Not thread-safe.
 */
public final class CatalogueDownloader {
  private final AdminClient client;
  private final String followerId;

  /** The pages of unfinished downloads. A snapshot may be one of them, beside the changes. */
  private final Map<@Nullable CataloguePosition, List<CatalogueUpdate>> pagesByPosition =
      new HashMap<>();

  private volatile boolean isWaitingForSlot;

  public CatalogueDownloader(AdminClient client, String followerId) {
    this.client = client;
    this.followerId = followerId;
  }

  /** Returns what has changed since {@code position}, or a snapshot. Confirms {@code state}. */
  public CatalogueUpdate fetchUpdate(@Nullable CataloguePosition position, FollowerState state)
      throws IOException {
    List<CatalogueUpdate> pages = pagesByPosition.computeIfAbsent(position, _ -> new ArrayList<>());
    try {
      do {
        CataloguePoll.Cursor cursor = pages.isEmpty() ? null : pages.getLast().cursor();
        pages.add(
            client.fetchCataloguePage(new CataloguePoll(followerId, position, cursor), state));
      } while (pages.getLast().cursor() != null);
    } catch (HttpError e) {
      isWaitingForSlot = hasAnswer(e, CataloguePoll.NO_FREE_SLOT);
      // A tracker that lacks a slot has found the cursor.
      if (!isWaitingForSlot && hasAnswer(e, CataloguePoll.UNKNOWN_POSITION)) {
        pages.clear();
      }
      throw e;
    }
    isWaitingForSlot = false;
    CatalogueUpdate update = CatalogueUpdate.joinPages(pages);
    if (update.position().equals(position)) {
      pagesByPosition.remove(position);
    } else {
      // A tracker that is behind could end another download before the caller's new position.
      pagesByPosition.clear();
    }
    return update;
  }

  /** Returns whether a tracker has refused the latest page for lack of a slot. Thread-safe. */
  public boolean isWaitingForSlot() {
    return isWaitingForSlot;
  }

  /** The error's message has the answer of each tracker. */
  private static boolean hasAnswer(HttpError error, String answer) {
    return Objects.toString(error.getMessage()).contains(answer);
  }
}
