package com.sowatch.server;

import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.http.UploadStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A server's liveness, readiness and Prometheus metrics. */
final class HealthRoutes {
  private static final String PREFIX = "sowatch_server_";

  private final PrometheusRegistry registry = new PrometheusRegistry();

  private HealthRoutes() {}

  static void addRoutes(
      HttpService service,
      int slotCount,
      ContentDirectory content,
      UploadAdmission admission,
      TrackerSession session,
      Supplier<Credential> credential) {
    var routes = new HealthRoutes();
    routes.addGauge("slots", "Upload slots.", () -> slotCount);
    routes.addGauge(
        "active_uploads", "Running uploads.", () -> admission.getStatistics().activeCount());
    routes.addGauge(
        "titles",
        "Titles reported to the trackers.",
        () -> content.getIntactTitleIds().cardinality());
    routes.addGauge(
        "damaged_titles", "Title files that failed a check.", content::countDamagedTitles);
    routes.addGauge(
        "registered",
        "1 once every shard has confirmed the server.",
        () -> session.isRegistered() ? 1 : 0);
    routes.addGauge(
        "credential_expiry_timestamp_seconds",
        "The Unix time at which trackers stop accepting the server's credential.",
        () -> credential.get().token().getExpiry().getEpochSecond());
    routes.addUploadCounters(admission);
    service.addRoute(
        "GET", "/healthz", Access.PUBLIC, call -> call.sendJson(Map.of("status", "live")));
    service.addRoute(
        "GET",
        "/readyz",
        Access.PUBLIC,
        call -> {
          if (!session.isRegistered()) {
            throw new HttpError(503, "the server is draining, or not registered with every shard");
          }
          call.sendJson(Map.of("status", "ready"));
        });
    var writer = PrometheusTextFormatWriter.create();
    service.addRoute(
        "GET",
        "/metrics",
        Access.PUBLIC,
        call -> writer.write(call.startStream(writer.getContentType()), routes.registry.scrape()));
  }

  private void addGauge(String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }

  private void addUploadCounters(UploadAdmission admission) {
    CounterWithCallback.builder()
        .name(PREFIX + "requests_total")
        .help("Piece requests, by how they were admitted or why they were refused.")
        .labelNames("admission")
        .callback(callback -> {
          UploadStatistics statistics = admission.getStatistics();
          callback.call((double) statistics.ticketedCount(), "ticketed");
          callback.call((double) statistics.directCount(), "direct");
          callback.call((double) statistics.busyCount(), "busy");
          callback.call((double) statistics.unauthorizedCount(), "unauthorized");
        })
        .register(registry);
    addCounter(
        "aborted_uploads_total",
        "Uploads that ended before their last byte.",
        () -> admission.getStatistics().abortedCount());
    addCounter(
        "uploaded_bytes_total",
        "Bytes of pieces sent.",
        () -> admission.getStatistics().byteCount());
  }

  private void addCounter(String name, String help, LongSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }
}
