package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link CataloguePoll}.
 *
 * @param position of a copy that has applied all pages
 * @param isSnapshot whether {@code records} are the whole catalogue, since the poll's position is
 *     null or not in the trackers' history
 * @param isCurrent false if the tracker is cut off from the control leader
 * @param isDiverged whether followers have reported records that await the operator's decision
 * @param resolutionId changes with each import, discard, restore and cold start, after which
 *     followers report again
 * @param withdrawnEntries the titles of withdrawn or deleted names that no record shows as such
 * @param keyId the key that signed the records
 * @param includesOrigins false from a tracker of 92c502a9, whose records lack them
 * @param clusterId the configured {@code cluster_id}
 * @param samplePass an expired access pass under the active key
 * @param cursor where the next page starts; null on the last one
 */
public record CatalogueUpdate(
    List<SignedTitleRecord> records,
    CataloguePosition position,
    boolean isSnapshot,
    boolean isCurrent,
    boolean isDiverged,
    String resolutionId,
    Set<CatalogueEntry> withdrawnEntries,
    int keyId,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean includesOrigins,
    String clusterId,
    String samplePass,
    ReachedVersions versions,
    CataloguePoll.@Nullable Cursor cursor) {
  /** Returns all {@code pages} of one poll as one, with the latest record of each id. */
  static CatalogueUpdate joinPages(List<CatalogueUpdate> pages) {
    Map<Integer, SignedTitleRecord> records = new LinkedHashMap<>();
    pages.forEach(page -> page.records.forEach(each -> records.put(each.record().getId(), each)));
    CatalogueUpdate last = pages.getLast();
    return new CatalogueUpdate(
        new ArrayList<>(records.values()),
        last.position,
        pages.getFirst().isSnapshot,
        // Each page's history includes that of the previous page.
        pages.getFirst().isCurrent && last.isCurrent,
        last.isDiverged,
        last.resolutionId,
        last.withdrawnEntries,
        pages.getFirst().keyId,
        pages.stream().allMatch(CatalogueUpdate::includesOrigins),
        last.clusterId,
        last.samplePass,
        last.versions,
        null);
  }
}
