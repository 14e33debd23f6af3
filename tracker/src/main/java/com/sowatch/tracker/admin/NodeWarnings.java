package com.sowatch.tracker.admin;

import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.Layout;
import com.sowatch.tracker.control.LostWrites;
import com.sowatch.tracker.control.NodeRpc;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What works today on a tracker, and will fail unless the operator acts. */
public final class NodeWarnings {
  private static final NodeRpc.Method<Boolean, String[]> LIST =
      new NodeRpc.Method<>("node.warnings", Boolean.class, String[].class, Duration.ofSeconds(1));
  private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(30);

  private final ControlPlane control;
  private final @Nullable Integer configuredShardCount;
  private final SortedMap<String, Instant> expiriesByListener;

  /** {@code expiriesByListener} has the expiry of each certificate that the tracker has loaded. */
  public NodeWarnings(
      ControlPlane control,
      @Nullable Integer configuredShardCount,
      Map<String, Instant> expiriesByListener) {
    this.control = control;
    this.configuredShardCount = configuredShardCount;
    this.expiriesByListener = new TreeMap<>(expiriesByListener);
    control.getRpc().registerHandler(LIST, _ -> listLocalWarnings().toArray(String[]::new));
  }

  Map<String, Instant> getCertificateExpiries() {
    return expiriesByListener;
  }

  List<String> collectWarnings() throws InterruptedException {
    List<Integer> nodeIds = control.getLayout().getValue().getMemberIds();
    return Stream.concat(
            Stream.concat(
                Stream.of(
                        control.getStore().getFeatureVersion().findObstacle(),
                        new LostWrites(control.getStore()).findWarning())
                    .flatMap(Stream::ofNullable),
                Stream.ofNullable(describeRestoredRevocations())),
            control.getRpc().callNodes(nodeIds, LIST, true).entrySet().stream()
                .flatMap(node ->
                    Stream.of(node.getValue()).map(text -> "node " + node.getKey() + ": " + text)))
        .toList();
  }

  private @Nullable String describeRestoredRevocations() {
    int count = control.getStore().getRevocations().getStatus().restoredSubjects().size();
    return count == 0
        ? null
        : "the trackers had lost writes to the revocations of %d subjects, which are in force again; see `sowatch subject list`, and repeat or undo each"
            .formatted(count);
  }

  private List<String> listLocalWarnings() {
    List<String> warnings = new ArrayList<>();
    expiriesByListener.forEach((listener, expiry) -> {
      if (expiry.isBefore(Instant.now().plus(CERTIFICATE_NOTICE))) {
        warnings.add("the certificate of " + listener + ".tls is valid only until " + expiry);
      }
    });
    control.findClockDisagreement().ifPresent(warnings::add);
    for (Path directory : control.getStore().getDivergedCopies().listDirectories()) {
      warnings.add(
          directory
              + " is a backup with writes that the cluster has lost; see the runbook, then move it"
              + " away");
    }
    // A tracker that joins learns the count only after its start.
    Layout layout = control.getLayout().getValue();
    if (configuredShardCount != null && !layout.acceptsShardCount(configuredShardCount)) {
      warnings.add(
          "shard_count is %d, but the cluster has %d shards; correct it"
              .formatted(configuredShardCount, layout.getShards().size()));
    }
    return warnings;
  }
}
