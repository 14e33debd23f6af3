package com.sowatch.tracker.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.OriginFaults;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.ClusterView;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.metadata.CopyHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What keeps titles with origins from playing: files that the trackers lack, and the faults that
 * account services report. Reports are repeated, so trackers keep them only in memory.
 */
public final class OriginHealth {
  private static final NodeRpc.Method<OriginFaults, Boolean> RECORD =
      new NodeRpc.Method<>(
          "node.originFaults", OriginFaults.class, Boolean.class, Duration.ofSeconds(1));

  private static final int MAX_WARNING_COUNT = 10;
  private static final int MAX_REPORTER_COUNT = 1_000;

  /** {@code isCopying} is that of {@link CopyHealth.Summary}. */
  record Summary(boolean isReady, boolean isCopying, List<String> warnings) {}

  private final ControlPlane control;
  private final CopyHealth copies;
  private final Cache<String, List<OriginFaults.Fault>> faultsByReporter =
      CacheBuilder.newBuilder()
          .expireAfterWrite(OriginFaults.LIFETIME)
          .maximumSize(MAX_REPORTER_COUNT)
          .build();

  public OriginHealth(ControlPlane control, CopyHealth copies) {
    this.control = control;
    this.copies = copies;
    control
        .getRpc()
        .registerHandler(
            RECORD,
            report -> {
              faultsByReporter.put(report.reporterId(), report.faults());
              return true;
            });
  }

  public void addRoutes(HttpService http) {
    Routes.addJsonRoute(
        http,
        "POST",
        OriginFaults.PATH,
        Access.ACCOUNT,
        call ->
            !control
                .getRpc()
                .callNodes(listNodeIds(), RECORD, call.readJson(OriginFaults.class))
                .isEmpty());
  }

  /** Those that leave a title without a source are first. */
  List<OriginFaults.Fault> listFaults() {
    return faultsByReporter.asMap().values().stream()
        .flatMap(List::stream)
        .distinct()
        .sorted(
            Comparator.comparing(OriginFaults.Fault::hasOtherSource)
                .thenComparing(OriginFaults.Fault::message))
        .toList();
  }

  int countMissingManifests() {
    return copies.countMissingManifests();
  }

  Summary collectSummary(ClusterView view) throws InterruptedException {
    CopyHealth.Summary copySummary = copies.collectSummary(view);
    List<String> warnings = new ArrayList<>(copySummary.warnings());
    List<OriginFaults.Fault> faults = listFaults();
    boolean isReady =
        !copySummary.hasLostManifest()
            && faults.stream().allMatch(OriginFaults.Fault::hasOtherSource);
    faults.stream().limit(MAX_WARNING_COUNT).forEach(fault -> warnings.add(fault.message()));
    return new Summary(isReady, copySummary.isCopying(), warnings);
  }

  private List<Integer> listNodeIds() {
    return control.getLayout().getValue().getMemberIds();
  }
}
