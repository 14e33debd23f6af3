package com.sowatch.tracker.admin;

import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.shard.DataPlaneMetrics;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Health, readiness, metrics, traffic rates and the status page. */
public final class MonitoringRoutes implements AutoCloseable {
  private static final NodeRpc.Method<Boolean, Traffic> TRAFFIC =
      new NodeRpc.Method<>("node.traffic", Boolean.class, Traffic.class, Duration.ofSeconds(1));

  /** A viewer reports about every 4.5 s, so a window holds a report of nearly each. */
  private static final Duration WINDOW = Duration.ofSeconds(5);

  private final ControlPlane control;
  private final DataPlaneMetrics metrics;
  private final TrafficRecorder recorder;
  private final FleetMonitor fleet;
  private final FollowerRoutes followers;
  private final NodeWarnings warnings;
  private final OriginHealth origins;
  private final RepeatingTask sampler = new RepeatingTask("traffic", WINDOW, this::sampleTraffic);
  private Map<String, Long> lastTotals = Map.of();
  private long lastSampleNs = System.nanoTime();
  private volatile Traffic traffic = Traffic.NONE;

  private record Health(String health) {}

  public MonitoringRoutes(
      ControlPlane control,
      DataPlaneMetrics metrics,
      TrafficRecorder recorder,
      FleetMonitor fleet,
      FollowerRoutes followers,
      NodeWarnings warnings,
      OriginHealth origins) {
    this.origins = origins;
    this.fleet = fleet;
    this.followers = followers;
    this.warnings = warnings;
    this.control = control;
    this.metrics = metrics;
    this.recorder = recorder;
    control.getRpc().registerHandler(TRAFFIC, _ -> traffic);
    sampler.start();
  }

  public void addRoutes(HttpService http) {
    http.addRoute("GET", "/health", Access.PUBLIC, call -> call.sendJson(new Health("running")));
    http.addRoute("GET", "/ready", Access.PUBLIC, this::sendReadiness);
    http.addRoute(
        "GET",
        "/metrics",
        Access.PUBLIC,
        call ->
            TrackerMetrics.sendMetrics(
                call, control, metrics, recorder, fleet, followers, warnings, origins));
    StatusPage.addRoutes(http);
    Routes.addJsonRoute(http, "GET", "/v1/traffic", Access.OPERATOR, _ -> collectTraffic());
  }

  @Override
  public void close() {
    sampler.close();
  }

  private void sendReadiness(HttpCall call) throws IOException {
    String problem = control.createReport().problem();
    if (!problem.isEmpty()) {
      throw new HttpError(503, problem);
    }
    call.sendJson(new Health("ready"));
  }

  private Traffic collectTraffic() throws InterruptedException {
    List<Integer> nodeIds = control.getLayout().getValue().getMemberIds();
    return Traffic.sumTraffic(control.getRpc().callNodes(nodeIds, TRAFFIC, true).values());
  }

  private void sampleTraffic() {
    Map<String, Long> totals = new HashMap<>();
    totals.put("peer_bytes", recorder.peerBytes.sum());
    totals.put("server_bytes", recorder.serverBytes.sum());
    totals.put("direct_bytes", recorder.directBytes.sum());
    totals.put("origin_bytes", recorder.originBytes.sum());
    totals.put("cross_isp_bytes", recorder.crossIspBytes.sum());
    totals.put("pieces", recorder.pieceCount.sum());
    totals.put("late_pieces", recorder.latePieceCount.sum());
    totals.put("lists", metrics.getListCount());
    totals.put(
        "exchanges", Arrays.stream(Purpose.values()).mapToLong(metrics::getExchangeCount).sum());
    for (RefusalReason reason : RefusalReason.values()) {
      totals.put("refused_" + Routes.toLowerCase(reason), metrics.getRefusalCount(reason));
    }
    long nowNs = System.nanoTime();
    double seconds = Math.max(1, (nowNs - lastSampleNs) / 1e9);
    Map<String, Double> rates = new HashMap<>();
    totals.forEach(
        (name, total) -> rates.put(name, (total - lastTotals.getOrDefault(name, 0L)) / seconds));
    traffic = new Traffic(rates, recorder.takeIspRates(seconds));
    lastTotals = totals;
    lastSampleNs = nowNs;
  }
}
