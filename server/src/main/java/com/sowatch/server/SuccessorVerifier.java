package com.sowatch.server;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.ContentDirectory.FileVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Hashes the successors of expired titles, and confirms the intact ones to the trackers, which
 * delete no replaced title before that. A seal does not reveal decay on disk. Not thread-safe.
 */
final class SuccessorVerifier {
  private static final Duration MAX_RESULT_AGE = Duration.ofHours(1);

  /** After this time, a round starts no further file, so that its results are sent. */
  private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(10);

  private final ContentDirectory content;
  private final CatalogueFollower catalogue;
  private final AdminClient admin;
  private final Cache<CatalogueEntry, FileVersion> verifiedFiles =
      CacheBuilder.newBuilder().expireAfterWrite(MAX_RESULT_AGE).build();

  SuccessorVerifier(ContentDirectory content, CatalogueFollower catalogue, AdminClient admin) {
    this.content = content;
    this.catalogue = catalogue;
    this.admin = admin;
  }

  /** Runs one round. Trackers keep a confirmation only briefly, so each round repeats it. */
  void confirmSuccessors() throws IOException {
    long deadlineNs = System.nanoTime() + MAX_ROUND_DURATION.toNanos();
    List<CatalogueEntry> confirmed = new ArrayList<>();
    BitSet intactIds = content.getIntactTitleIds();
    for (CatalogueEntry entry : TitleReport.findSuccessors(catalogue)) {
      FileVersion file = content.findVersion(entry.title().id());
      if (file == null || !intactIds.get(entry.title().id())) {
        continue;
      }
      if (file.equals(verifiedFiles.getIfPresent(entry))) {
        confirmed.add(entry);
      } else if (System.nanoTime() - deadlineNs < 0 && content.verifyTitle(entry.title().id())) {
        verifiedFiles.put(entry, file);
        confirmed.add(entry);
      }
    }
    for (List<CatalogueEntry> batch :
        Lists.partition(confirmed, SignedTitleRecord.MAX_BATCH_SIZE)) {
      admin.confirmIntactTitles(batch);
    }
  }
}
