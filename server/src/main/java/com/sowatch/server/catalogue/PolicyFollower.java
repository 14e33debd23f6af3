package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.PolicyUpdate;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the latest write to each subject of the policy, and reports those that the trackers have
 * lost until the operator has decided. It applies none. Each call sends at most two requests, so
 * that a large policy delays no withdrawal. Not thread-safe.
 */
final class PolicyFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolicyFollower.class);

  /** A rollback can lose a report without a change that the follower sees. */
  private static final int REPORT_INTERVAL_MS = 60_000;

  /**
   * The stored form.
   *
   * @param lostWrites those of earlier histories that {@code writes} do not include
   */
  record Content(String position, List<PolicyWrite> writes, List<PolicyWrite> lostWrites) {}

  private final AdminClient admin;
  private final @Nullable StoredCopy<Content> file;
  private final LogThrottle throttle = new LogThrottle();
  private Content content;
  private String reportedResolutionId = "";
  private int reportedCount;
  private long nextReportMs = Long.MIN_VALUE;

  /** The copy is stored beside {@code catalogueFile}, if that is set. */
  PolicyFollower(AdminClient admin, @Nullable Path catalogueFile) {
    this.admin = admin;
    file =
        catalogueFile == null
            ? null
            : new StoredCopy<>(
                catalogueFile.resolveSibling(catalogueFile.getFileName() + ".policy"),
                "sowatch-policy-writes/1",
                Content.class);
    content =
        Objects.requireNonNullElse(
            file == null ? null : file.readOrQuarantine(), new Content("", List.of(), List.of()));
  }

  /** Call with a current tracker's {@code update}. Returns whether more is left to transfer. */
  boolean followPolicy(CatalogueUpdate update, long nowMs) {
    String position = update.versions().policyPosition();
    try {
      if (position == null || (!position.equals(content.position) && !fetchPage())) {
        return position != null;
      }
      if (nowMs >= nextReportMs || !update.resolutionId().equals(reportedResolutionId)) {
        nextReportMs = nowMs + REPORT_INTERVAL_MS;
        reportedResolutionId = update.resolutionId();
        reportedCount = 0;
      }
      reportBatch();
      boolean hasBacklog = reportedCount < content.lostWrites.size();
      if (hasBacklog) {
        nextReportMs = nowMs + REPORT_INTERVAL_MS;
      }
      return hasBacklog;
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted() && throttle.tryAcquire()) {
        LOGGER.warn("Cannot update the copy of the policy: {}", e.getMessage());
      }
      return false;
    }
  }

  void saveWrites(Consumer<StoredCopy<?>> flush) {
    if (file != null) {
      flush.accept(file);
    }
  }

  /** Returns whether the page was the last one. */
  private boolean fetchPage() throws IOException {
    PolicyUpdate page =
        admin.getJson(
            PolicyUpdate.PATH + "?after=" + AdminClient.encodeText(content.position),
            PolicyUpdate.class);
    Set<PolicyWrite> lostWrites = new LinkedHashSet<>(content.lostWrites);
    Map<String, PolicyWrite> writes = new HashMap<>();
    if (page.isSnapshot()) {
      lostWrites.addAll(content.writes);
    } else {
      content.writes.forEach(each -> writes.put(each.subject(), each));
    }
    page.writes().forEach(each -> writes.put(each.subject(), each));
    lostWrites.removeIf(each -> {
      PolicyWrite followed = writes.get(each.subject());
      return followed != null && followed.version() >= each.version();
    });
    setContent(new Content(page.position(), List.copyOf(writes.values()), List.copyOf(lostWrites)));
    reportedCount = 0;
    return page.isLast();
  }

  /** Reports the next lost writes, and drops those that need no decision. */
  private void reportBatch() throws IOException {
    List<PolicyWrite> lostWrites = new ArrayList<>(content.lostWrites);
    List<PolicyWrite> batch =
        lostWrites.subList(
            reportedCount,
            Math.min(lostWrites.size(), reportedCount + PolicyWrite.MAX_REPORT_SIZE));
    if (!batch.isEmpty()) {
      PolicyWrite[] pending =
          admin.sendUnguardedJson("POST", PolicyUpdate.PATH, batch, PolicyWrite[].class);
      batch.retainAll(List.of(pending));
      reportedCount += batch.size();
      setContent(new Content(content.position, content.writes, lostWrites));
    }
  }

  private void setContent(Content newContent) {
    if (file != null && !newContent.equals(content)) {
      file.setPendingContent(newContent);
    }
    content = newContent;
  }
}
