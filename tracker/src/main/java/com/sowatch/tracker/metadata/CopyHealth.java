package com.sowatch.tracker.metadata;

import com.sowatch.admin.MetadataFile;
import com.sowatch.tracker.control.ClusterView;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeReport;
import com.sowatch.tracker.control.NodeRpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the members whether every acknowledged manifest, tree and map version has its copies. */
public final class CopyHealth {
  private static final Duration PASS_TIMEOUT = Duration.ofSeconds(2);
  private static final NodeRpc.Method<Long, NodeCopies> DESCRIBE =
      new NodeRpc.Method<>(
          "node.copies", Long.class, NodeCopies.class, PASS_TIMEOUT.plusSeconds(1));

  /**
   * The state of all copies.
   *
   * @param isCopying whether a file has too few copies, so that no tracker may be replaced
   * @param hasLostManifest whether a title cannot play until it is published again
   */
  public record Summary(boolean isCopying, boolean hasLostManifest, List<String> warnings) {}

  /** Current titles with a file that no tracker has. {@code name} is that of any of them. */
  private record Loss(int titleCount, String name) {
    static Loss fromNames(List<String> names) {
      return new Loss(names.size(), names.isEmpty() ? "" : Collections.min(names));
    }
  }

  private record NodeCopies(String problem, Loss manifests, Loss trees) {}

  private final ControlPlane control;
  private final MetadataRepair metadata;

  public CopyHealth(ControlPlane control, CopyRepair repair) {
    this.control = control;
    metadata = repair.getMetadata();
    control
        .getRpc()
        .registerHandler(
            DESCRIBE,
            revision ->
                new NodeCopies(
                    repair.awaitCopies(revision, PASS_TIMEOUT),
                    Loss.fromNames(metadata.listLostNames(file -> !file.isTree())),
                    Loss.fromNames(metadata.listLostNames(MetadataFile::isTree))));
  }

  /** Returns the number of manifests that this tracker lacks. */
  public int countMissingManifests() {
    return metadata.countMissingManifests();
  }

  public Summary collectSummary(ClusterView view) throws InterruptedException {
    long revision =
        view.reports().values().stream().mapToLong(NodeReport::controlRevision).max().orElse(0);
    Map<Integer, NodeCopies> copiesByNodeId =
        control.getRpc().callNodes(view.reports().keySet(), DESCRIBE, revision);
    List<String> warnings = new ArrayList<>();
    for (int nodeId : view.layout().getMemberIds()) {
      String problem = findProblem(nodeId, view.reports().get(nodeId), copiesByNodeId.get(nodeId));
      if (!problem.isEmpty()) {
        warnings.add("node %d %s. Replace no other tracker or disk yet".formatted(nodeId, problem));
      }
    }
    boolean isCopying = !warnings.isEmpty();
    Loss manifests = findLargestLoss(copiesByNodeId.values().stream().map(NodeCopies::manifests));
    Loss trees = findLargestLoss(copiesByNodeId.values().stream().map(NodeCopies::trees));
    if (manifests.titleCount > 0) {
      warnings.add(
          "no tracker has the manifests of %d titles, such as \"%s\"; publish them again"
              .formatted(manifests.titleCount, manifests.name));
    }
    if (trees.titleCount > 0) {
      warnings.add(
          ("no tracker has the block hashes of at least %d titles, such as \"%s\"; they start more"
                  + " slowly until you run `sowatch title add-hashes`")
              .formatted(trees.titleCount, trees.name));
    }
    return new Summary(isCopying, manifests.titleCount > 0, warnings);
  }

  private String findProblem(int nodeId, @Nullable NodeReport report, @Nullable NodeCopies copies) {
    if (copies != null) {
      return copies.problem;
    }
    if (report != null) {
      // An earlier release does not answer.
      return report.completedCopyPlan() == null ? "" : ControlPlane.UNCHECKED_COPIES_PROBLEM;
    }
    return metadata.hasTitles() && !control.getCopyPlan().excludedIds().contains(nodeId)
        ? "does not answer, and no other tracker has taken over its copies"
        : "";
  }

  private static Loss findLargestLoss(Stream<Loss> losses) {
    return losses.max(Comparator.comparingInt(Loss::titleCount)).orElse(new Loss(0, ""));
  }
}
