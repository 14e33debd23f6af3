package com.sowatch.tracker.admin;

import com.sowatch.admin.CatalogueStatus;
import com.sowatch.admin.FleetStatus;
import com.sowatch.http.HttpCall;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.io.ProductVersion;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeReport;
import com.sowatch.tracker.shard.DataPlane;
import com.sowatch.tracker.shard.DataPlaneMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One scrape of a tracker's Prometheus metrics. The number of series is bounded. */
final class TrackerMetrics {
  private static final String PREFIX = "sowatch_tracker_";

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private TrackerMetrics() {}

  static void sendMetrics(
      HttpCall call,
      ControlPlane control,
      DataPlaneMetrics dataPlane,
      TrafficRecorder traffic,
      FleetMonitor fleet,
      FollowerRoutes followers,
      NodeWarnings warnings,
      OriginHealth origins)
      throws IOException {
    var metrics = new TrackerMetrics();
    metrics.addNode(control);
    metrics.addDataPlane(dataPlane);
    metrics.addLatency(dataPlane);
    metrics.addTraffic(traffic);
    traffic
        .viewing
        .createSnapshots(
            control.getLayout().hasValue()
                ? control.getLayout().getValue().getMemberIds().size()
                : 1)
        .forEach(metrics.snapshots::metricSnapshot);
    metrics.addFleet(fleet.findLocalStatus());
    metrics.addCatalogue(followers.getStatus());
    metrics.addGauge(
        "origin_faults",
        "Origins of titles that account services have found faulty.",
        origins.listFaults().size());
    metrics.addGauge(
        "missing_manifests",
        "Manifests of titles with origins that this tracker lacks.",
        origins.countMissingManifests());
    metrics.addCertificates(warnings.getCertificateExpiries());
    var writer = PrometheusTextFormatWriter.create();
    writer.write(call.startStream(writer.getContentType()), metrics.snapshots.build());
  }

  private void addNode(ControlPlane control) {
    NodeReport report = control.createReport();
    addGauge(
        "ready", "1 if every local replica is in service.", report.problem().isEmpty() ? 1 : 0);
    addGauge(
        "initialized",
        "1 if the tracker belongs to a cluster, 0 while it is empty.",
        control.getLayout().hasValue() ? 1 : 0);
    addGauge(
        "other_founding_nodes",
        "Trackers of another founding that are in contact with this one.",
        report.otherFoundingNodeIds().size());
    addGauge(
        "diverged_copies",
        "Saved copies of the control table with writes that the cluster has lost.",
        control.getStore().getDivergedCopies().listDirectories().size());
    addGauge(
        "last_backup_timestamp_seconds",
        "When `sowatch backup` last stored a file; 0 if it never has.",
        BackupRoutes.findLastBackupSecond(control.getStore()));
    addGauge("map_version", "The newest map version that is loaded.", report.mapVersion());
    addGauge(
        "control_revision", "The revision of the control table's copy.", report.controlRevision());
    addGauge(
        "control_is_current",
        "1 while that copy follows the control leader.",
        control.getStore().isFollowingLeader() ? 1 : 0);
    addGauge(
        "split_titles",
        "Titles that are spread over several shards.",
        control.getLayout().hasValue() ? control.getLayout().getValue().splits().size() : 0);
    addGauge(
        "groups",
        "Raft groups in the cluster.",
        control.getLayout().hasValue() ? control.getLayout().getValue().groups().size() : 0);
    addReplicaGauge(
        "group_is_leader",
        "1 if this tracker leads the group.",
        report,
        replica -> replica.role() == ReplicaStatus.Role.LEADER ? 1 : 0);
    addReplicaGauge("group_term", "The replica's Raft term.", report, ReplicaStatus::term);
    addReplicaGauge(
        "group_unapplied_entries",
        "Log entries that the replica has not applied.",
        report,
        replica -> Math.max(0, replica.lastLogIndex() - replica.appliedIndex()));
    addShardGauge(
        "viewers", "Viewers of a led shard.", report, shard -> shard.countViewers().totalCount());
    addShardGauge(
        "leases", "Leases of a led shard.", report, shard -> shard.statistics().leaseCount());
    addGauge(
        "clients",
        "Viewers and peers that the led shards know, by reachability class.",
        countByEnum(
            "reachability",
            Reachability.values(),
            reachability ->
                report.shards().stream()
                    .mapToLong(
                        shard -> shard.statistics().viewerCounts().getOrDefault(reachability, 0))
                    .sum()));
    addGauge(
        "version",
        "1, with the release of Sowatch as a label.",
        Map.of(Labels.of("version", ProductVersion.CURRENT), 1L));
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    addGauge("heap_used_bytes", "The used heap, garbage included.", heap.getUsed());
    addGauge("heap_limit_bytes", "The largest heap.", heap.getMax());
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    addCounter(
        "cpu_seconds", "CPU time of the process.", Map.of(Labels.EMPTY, cpuTime.toMillis() / 1e3));
  }

  private void addFleet(@Nullable FleetStatus fleet) {
    if (fleet != null) {
      addGauge(
          "servers",
          "Servers, as the led shards see them.",
          Map.of(
              Labels.of("state", "live"), (long) fleet.liveCount(),
              Labels.of("state", "down"), (long) fleet.downCount(),
              Labels.of("state", "drained"), (long) fleet.drainedCount()));
      addGauge(
          "unserved_titles",
          "Titles on offer without an origin or a live server.",
          fleet.unservedTitleCount());
      addGauge("server_slots", "Slots that live servers give the led shards.", fleet.slotCount());
      addGauge("server_leases", "Leases of those slots.", fleet.leaseCount());
    }
  }

  private void addCatalogue(CatalogueStatus catalogue) {
    addGauge(
        "diverged_titles",
        "Titles with writes that followers have and the trackers lack.",
        catalogue.divergedTitleCount());
    addGauge(
        "unconfirmed_followers",
        "Servers and account services that have not confirmed a withdrawal or revocation.",
        catalogue.unconfirmedFollowers().size());
  }

  private void addCertificates(Map<String, Instant> expiriesByListener) {
    Map<Labels, Long> values = new HashMap<>();
    expiriesByListener.forEach(
        (name, expiry) -> values.put(Labels.of("listener", name), expiry.getEpochSecond()));
    addGauge(
        "certificate_expiry_timestamp_seconds",
        "The Unix time at which the loaded certificate expires.",
        values);
  }

  private void addDataPlane(DataPlaneMetrics metrics) {
    addCounter(
        "exchanges",
        "Authorized exchanges, admitted or not.",
        countByEnum("purpose", Purpose.values(), metrics::getExchangeCount));
    addCounter(
        "refusals",
        "Explicit refusals.",
        countByEnum("reason", RefusalReason.values(), metrics::getRefusalCount));
    addCounter(
        "rejected_requests",
        "Requests that got no reply, because they were malformed or not authorized.",
        countByEnum("cause", RejectionCause.values(), metrics.getRejections()::getCount));
    addCounter(
        "dropped_datagrams",
        "Requests and replies that were lost at this tracker.",
        countByEnum("cause", DataPlaneMetrics.DropCause.values(), metrics::getDropCount));
    long[] busyMs = metrics.getBusyMs();
    addCounter(
        "serving_busy_seconds",
        "Time in which a serving thread had work, running or not.",
        IntStream.range(0, busyMs.length)
            .boxed()
            .collect(
                Collectors.toMap(i -> Labels.of("thread", i.toString()), i -> busyMs[i] / 1e3)));
    addCounter(
        "paced_replies",
        "Replies that slowed their client, because of overload.",
        Map.of(Labels.EMPTY, metrics.getPacedCount()));
    addCounter("lists", "Source lists sent.", Map.of(Labels.EMPTY, metrics.getListCount()));
    addCounter(
        "rendezvous_notices",
        "Notices sent to sources behind NAT.",
        Map.of(Labels.EMPTY, metrics.getNoticeCount()));
    addCounter(
        "probes", "Reachability probes answered.", Map.of(Labels.EMPTY, metrics.getProbeCount()));
  }

  private void addLatency(DataPlaneMetrics metrics) {
    double[] bounds =
        DoubleStream.concat(
                DataPlaneMetrics.LATENCY_BOUNDS_MS.stream().mapToDouble(ms -> ms / 1e3),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    snapshots.metricSnapshot(
        HistogramSnapshot.builder()
            .name(PREFIX + "reply_duration_seconds")
            .help("From a batch's first decision to its replies, replication included.")
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(bounds, metrics.getLatencyCounts()))
                    .sum(metrics.getLatencySumMs() / 1e3)
                    .build())
            .build());
  }

  private void addTraffic(TrafficRecorder traffic) {
    addCounter(
        "delivered_bytes",
        "Bytes that viewers received; direct ones came from a server without an assignment.",
        Map.of(
            Labels.of("source", "peer"), traffic.peerBytes,
            Labels.of("source", "server"), traffic.serverBytes,
            Labels.of("source", "direct"), traffic.directBytes));
    addCounter(
        "cross_isp_bytes",
        "Assigned bytes that came from another ISP.",
        Map.of(Labels.EMPTY, traffic.crossIspBytes));
    addCounter(
        "origin_bytes",
        "The part of the direct bytes that came from origins.",
        Map.of(Labels.EMPTY, traffic.originBytes));
    addCounter("pieces", "Pieces that viewers received.", Map.of(Labels.EMPTY, traffic.pieceCount));
    addCounter(
        "late_pieces",
        "Pieces that missed their deadline.",
        Map.of(Labels.EMPTY, traffic.latePieceCount));
  }

  private void addReplicaGauge(
      String name, String help, NodeReport report, ToLongFunction<ReplicaStatus> value) {
    addGauge(name, help, groupValues(report.replicas(), ReplicaStatus::groupId, value));
  }

  private void addShardGauge(
      String name, String help, NodeReport report, ToLongFunction<NodeReport.LedShard> value) {
    addGauge(
        name,
        help,
        groupValues(report.shards(), shard -> DataPlane.getGroupId(shard.load().shardId()), value));
  }

  private void addGauge(String name, String help, long value) {
    addGauge(name, help, Map.of(Labels.EMPTY, value));
  }

  private void addGauge(String name, String help, Map<Labels, Long> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach((labels, value) ->
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build()));
    snapshots.metricSnapshot(gauge.build());
  }

  private void addCounter(String name, String help, Map<Labels, ? extends Number> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach((labels, value) ->
        counter.dataPoint(
            CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build()));
    snapshots.metricSnapshot(counter.build());
  }

  private static <T> Map<Labels, Long> groupValues(
      List<T> items, Function<T, String> groupId, ToLongFunction<T> value) {
    return items.stream()
        .collect(
            Collectors.toMap(item -> Labels.of("group", groupId.apply(item)), value::applyAsLong));
  }

  private static <E extends Enum<E>> Map<Labels, Long> countByEnum(
      String label, E[] constants, ToLongFunction<E> count) {
    return Arrays.stream(constants)
        .collect(
            Collectors.toMap(
                each -> Labels.of(label, Routes.toLowerCase(each)), count::applyAsLong));
  }
}
