package com.sowatch.protocol;

import java.util.List;

/**
 * The states of changed titles, for a server that cannot poll the admin API.
 *
 * @param nextQuery continues after this page
 * @param isStale as {@link Reply#isCatalogueStale}
 */
public record TitleStatePage(
    TitleStateQuery nextQuery, boolean isLast, boolean isStale, List<TitleState> states)
    implements TrackerMessage {
  public static final int MAX_STATE_COUNT = 100;
}
