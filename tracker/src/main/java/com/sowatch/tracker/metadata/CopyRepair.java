package com.sowatch.tracker.metadata;

import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.CopyPlan;
import com.sowatch.tracker.control.Layout;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.map.MapService;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives this tracker its copies of all files outside the replicated log: manifests, trees and map
 * versions. A pass is complete once the tracker has each of them, or every member that has not
 * failed has answered that it lacks it. Readiness waits for the first complete pass, a removal for
 * one under its {@link CopyPlan}, and the status for one that covers the latest write.
 */
public final class CopyRepair implements AutoCloseable {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(200);
  private static final Duration LOSS_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final long MIN_PASS_INTERVAL_MS = 1_000;
  private static final long MAX_SCAN_INTERVAL_MS = 60_000;

  /** Thousands of trees must not delay the next scan for manifests. */
  private static final long MAX_FETCH_MS = 10_000;

  /** Scans take at most this fraction of one core, unless the status asks for more. */
  private static final int SCAN_TIME_DIVISOR = 100;

  /** How long a tracker that has started waits for a control leader to confirm its table. */
  private static final long CONFIRMATION_TIMEOUT_MS = 10_000;

  /** {@code problem} is empty if the pass is complete. */
  private record Pass(long revision, CopyPlan plan, long startMs, String problem) {}

  private final ControlPlane control;
  private final MapService maps;
  private final MetadataRepair metadata;
  private final RepeatingTask task = new RepeatingTask("copy-repair", STEP_INTERVAL, this::runStep);
  private final RepeatingTask lossCheck;
  private final long startMs = MonotonicClock.readMs();
  private volatile Pass lastPass =
      new Pass(-1, CopyPlan.NONE, Long.MIN_VALUE, ControlPlane.UNCHECKED_COPIES_PROBLEM);
  private volatile boolean isPassRequested = true;

  /** Since when no pass has been complete. */
  private volatile long incompleteSinceMs = startMs;

  private volatile boolean isScanning;
  private volatile long scanMs;
  private List<Host> scannedHosts = List.of();
  private long nextFullScanMs;
  private long nextPassMs;
  private boolean hasCaughtUp;

  public CopyRepair(ControlPlane control, MetadataReplicator replicator, MapService maps) {
    this.control = control;
    this.maps = maps;
    metadata = new MetadataRepair(control, replicator);
    lossCheck = new RepeatingTask("loss-check", LOSS_CHECK_INTERVAL, metadata::fetchLostFiles);
  }

  public void start() {
    task.start();
    lossCheck.start();
  }

  @Override
  public void close() {
    task.close();
    lossCheck.close();
  }

  MetadataRepair getMetadata() {
    return metadata;
  }

  /**
   * Waits for a recent, complete pass that covers {@code revision}, unless copying has already
   * taken {@code timeout}. Returns what is missing, or an empty string.
   */
  String awaitCopies(long revision, Duration timeout) throws InterruptedException {
    long nowMs = MonotonicClock.readMs();
    while (true) {
      Pass pass = lastPass;
      if (pass.problem.isEmpty()
          && pass.revision >= revision
          && pass.startMs >= nowMs - MIN_PASS_INTERVAL_MS) {
        return "";
      }
      if (MonotonicClock.readMs() - Math.min(nowMs, incompleteSinceMs) >= timeout.toMillis()) {
        return describeProblem(pass, timeout);
      }
      // A pass that has started may not cover the revision.
      if (!isPassRequested && control.getControlRevision() >= revision) {
        isPassRequested = true;
        task.wakeUp();
      }
      Thread.sleep(20);
    }
  }

  private String describeProblem(Pass pass, Duration timeout) {
    String pending = metadata.describePendingFiles();
    if (!pending.isEmpty() || !pass.problem.isEmpty()) {
      return pending.isEmpty() ? pass.problem : pending;
    }
    // If the catalogue is so large that no scan ends in time, the previous one must do.
    return isScanning && scanMs >= timeout.toMillis() / 4
        ? ""
        : ControlPlane.UNCHECKED_COPIES_PROBLEM;
  }

  private void runStep() throws InterruptedException {
    long nowMs = MonotonicClock.readMs();
    CopyPlan plan = control.getCopyPlan();
    // Read before the table, so that the pass covers at least this.
    boolean isConfirmed = control.getStore().getConfirmationAgeMs() < Long.MAX_VALUE;
    long revision = control.getControlRevision();
    boolean isNewPlan = !plan.equals(lastPass.plan);
    if (!control.getLayout().hasValue()
        || revision < plan.revision()
        || !control.getLayout().getValue().getMemberIds().contains(control.getNodeId())
        || !(isConfirmed || nowMs - startMs >= CONFIRMATION_TIMEOUT_MS)
        || !(isPassRequested || isNewPlan || nowMs >= nextPassMs)) {
      return;
    }
    isPassRequested = false;
    if (isNewPlan) {
      metadata.forgetLosses();
      scannedHosts = List.of();
    }
    String problem;
    try {
      nextPassMs = nowMs + MIN_PASS_INTERVAL_MS;
      problem = runPass(plan);
    } catch (IOException | RuntimeException e) {
      problem = "cannot store its copies: " + e.getMessage();
    }
    incompleteSinceMs = problem.isEmpty() ? Long.MAX_VALUE : Math.min(incompleteSinceMs, nowMs);
    lastPass = new Pass(revision, plan, nowMs, problem);
    if (!problem.isEmpty()) {
      nextPassMs =
          nowMs + Math.clamp(SCAN_TIME_DIVISOR / 10 * scanMs, MIN_PASS_INTERVAL_MS, MAX_FETCH_MS);
    }
    hasCaughtUp |= isConfirmed && problem.isEmpty();
    control.reportCopies(hasCaughtUp ? "" : problem, problem.isEmpty() ? plan : CopyPlan.NONE);
  }

  private String runPass(CopyPlan plan) throws IOException, InterruptedException {
    Layout layout = control.getLayout().getValue();
    Set<URI> failedUrls = listFailedUrls(layout, plan);
    scanFiles(listHosts(layout, plan));
    String pending = metadata.describePendingFiles();
    if (!pending.isEmpty()) {
      incompleteSinceMs = Math.min(incompleteSinceMs, MonotonicClock.readMs());
      control.reportCopies(hasCaughtUp ? "" : pending, CopyPlan.NONE);
    }
    // First, since a nearly full disk stops the other files.
    String mapProblem = maps.copyHistory(failedUrls);
    long endMs = MonotonicClock.readMs() + MAX_FETCH_MS;
    metadata.fetchPendingFiles(
        failedUrls, () -> MonotonicClock.readMs() >= endMs || !plan.equals(control.getCopyPlan()));
    return mapProblem.isEmpty() ? metadata.describePendingFiles() : mapProblem;
  }

  /** The status may ask for passes all the time, so most of them look only at new titles. */
  private void scanFiles(List<Host> hosts) throws IOException, InterruptedException {
    long scanStartMs = MonotonicClock.readMs();
    isScanning = true;
    try {
      // The operator who publishes a title again waits for the status to change.
      if (hosts.equals(scannedHosts)
          && scanStartMs < nextFullScanMs
          && metadata.hasSampledFile()
          && metadata.listLostNames(file -> !file.isTree()).isEmpty()) {
        metadata.scanNewTitles(hosts);
      } else {
        metadata.scanFiles(hosts);
        scannedHosts = hosts;
        nextFullScanMs = computeNextScanMs(scanStartMs);
      }
    } finally {
      isScanning = false;
    }
    scanMs = MonotonicClock.readMs() - scanStartMs;
    nextPassMs = Math.max(nextPassMs, computeNextScanMs(scanStartMs));
  }

  private static long computeNextScanMs(long scanStartMs) {
    long intervalMs = SCAN_TIME_DIVISOR * (MonotonicClock.readMs() - scanStartMs);
    return scanStartMs + Math.min(MAX_SCAN_INTERVAL_MS, intervalMs);
  }

  /** A plan that excludes this tracker may predate its return, and must not make it ready. */
  private List<Host> listHosts(Layout layout, CopyPlan plan) {
    return layout.getMembers().stream()
        .filter(node -> node.state() != TrackerNode.State.REMOVING)
        .filter(node -> node.id() == control.getNodeId() || !plan.excludedIds().contains(node.id()))
        .map(Host::fromNode)
        .toList();
  }

  private static Set<URI> listFailedUrls(Layout layout, CopyPlan plan) {
    Set<URI> urls =
        layout.getMembers().stream().map(TrackerNode::adminUrl).collect(Collectors.toSet());
    // A dead member's URL may lead to its replacement.
    layout.getMembers().stream()
        .filter(node -> !plan.failedIds().contains(node.id()))
        .forEach(node -> urls.remove(node.adminUrl()));
    return urls;
  }
}
