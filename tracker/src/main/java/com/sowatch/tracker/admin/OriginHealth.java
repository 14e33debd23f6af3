package com.sowatch.tracker.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.OriginFaults;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.metadata.MetadataRepair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What keeps titles with origins from playing: manifests that a tracker lacks, and the faults that
 * account services report. Reports are repeated, so trackers keep them only in memory.
 */
public final class OriginHealth {
  private static final NodeRpc.Method<OriginFaults, Boolean> RECORD =
      new NodeRpc.Method<>(
          "node.originFaults", OriginFaults.class, Boolean.class, Duration.ofSeconds(1));
  private static final NodeRpc.Method<Boolean, String> DESCRIBE =
      new NodeRpc.Method<>(
          "node.missingManifests", Boolean.class, String.class, Duration.ofSeconds(1));

  private static final int MAX_WARNING_COUNT = 10;
  private static final int MAX_REPORTER_COUNT = 1_000;

  record Summary(boolean isReady, List<String> warnings) {}

  private final ControlPlane control;
  private final MetadataRepair repair;
  private final Cache<String, List<OriginFaults.Fault>> faultsByReporter =
      CacheBuilder.newBuilder()
          .expireAfterWrite(OriginFaults.LIFETIME)
          .maximumSize(MAX_REPORTER_COUNT)
          .build();

  public OriginHealth(ControlPlane control, MetadataRepair repair) {
    this.control = control;
    this.repair = repair;
    control
        .getRpc()
        .registerHandler(
            RECORD,
            report -> {
              faultsByReporter.put(report.reporterId(), report.faults());
              return true;
            });
    control.getRpc().registerHandler(DESCRIBE, _ -> describeMissingManifests());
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
    return repair.countMissingManifests();
  }

  Summary collectSummary() throws InterruptedException {
    List<String> warnings =
        new ArrayList<>(control.getRpc().callNodes(listNodeIds(), DESCRIBE, true).values());
    warnings.removeIf(String::isEmpty);
    List<OriginFaults.Fault> faults = listFaults();
    boolean isReady =
        warnings.isEmpty() && faults.stream().allMatch(OriginFaults.Fault::hasOtherSource);
    faults.stream().limit(MAX_WARNING_COUNT).forEach(fault -> warnings.add(fault.message()));
    return new Summary(isReady, warnings);
  }

  private String describeMissingManifests() {
    String name = repair.findMissingName();
    return name == null
        ? ""
        : ("node %d lacks %d manifests, such as that of \"%s\". Remove no other tracker; if this"
                + " stays, publish those titles again")
            .formatted(control.getNodeId(), countMissingManifests(), name);
  }

  private List<Integer> listNodeIds() {
    return control.getLayout().getValue().getMemberIds();
  }
}
