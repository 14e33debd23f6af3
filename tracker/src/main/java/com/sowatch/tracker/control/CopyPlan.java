package com.sowatch.tracker.control;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The control leader's instruction for the files that are outside the replicated log: manifests,
 * trees and map versions. Its polls carry it, and a report repeats it once it is carried out.
 *
 * @param revision the files of every write up to this revision must be copied
 * @param excludedIds the members whose copies do not count, so that others take their place
 * @param failedIds the members for which no tracker waits, although they may have a lost file
 */
public record CopyPlan(long revision, List<Integer> excludedIds, List<Integer> failedIds) {
  public static final CopyPlan NONE = new CopyPlan(0, List.of(), List.of());

  /** As for a log entry, one disk may then be lost. */
  public static final int MIN_COPY_COUNT = 2;

  /** A restart must move no file, so a silent member is excluded at once only in a removal. */
  CopyPlan updateMembers(ClusterView view, Set<Integer> newFailedIds, long currentRevision) {
    List<Integer> memberIds = view.layout().getMemberIds();
    boolean hasRemoval = memberIds.stream().anyMatch(view::isRemoving);
    List<Integer> failed = memberIds.stream().filter(newFailedIds::contains).toList();
    List<Integer> excluded =
        memberIds.stream()
            .filter(id ->
                failed.contains(id)
                    || view.isRemoving(id)
                    || (hasRemoval && (!view.reports().containsKey(id) || view.hasDiskFailure(id))))
            .toList();
    return excluded.equals(excludedIds) && failed.equals(failedIds)
        ? this
        : new CopyPlan(currentRevision, excluded, failed);
  }

  /**
   * Returns whether the other members have every file, so that the excluded ones may go. They must
   * be in two zones, unless the members of all other zones have failed.
   */
  boolean isComplete(ClusterView view) {
    List<Integer> remainingIds =
        view.layout().getMemberIds().stream().filter(id -> !view.isRemoving(id)).toList();
    List<Integer> countedIds =
        view.layout().getMemberIds().stream().filter(id -> !excludedIds.contains(id)).toList();
    List<Integer> liveIds = remainingIds.stream().filter(id -> !failedIds.contains(id)).toList();
    return countedIds.size() >= Math.min(MIN_COPY_COUNT, remainingIds.size())
        && countZones(view, countedIds) >= Math.min(MIN_COPY_COUNT, countZones(view, liveIds))
        && countedIds.stream().allMatch(id -> isCompleteIn(view.reports().get(id)));
  }

  /** A node without a zone has one of its own. */
  private static long countZones(ClusterView view, List<Integer> nodeIds) {
    Map<Integer, String> zones = view.layout().getZones();
    return nodeIds.stream()
        .<Object>map(id -> zones.containsKey(id) ? zones.get(id) : id)
        .distinct()
        .count();
  }

  /** An earlier release reports no plan, and must not block a removal during an upgrade. */
  private boolean isCompleteIn(@Nullable NodeReport report) {
    return report != null
        && (report.completedCopyPlan() == null || equals(report.completedCopyPlan()));
  }
}
