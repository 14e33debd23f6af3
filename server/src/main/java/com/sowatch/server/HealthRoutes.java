package com.sowatch.server;

import com.sowatch.admin.TrackerClock;
import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.TitleSynchronizer;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.http.UploadStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server's liveness, readiness and Prometheus metrics. */
final class HealthRoutes {
  private static final String PREFIX = "sowatch_server_";

  private final ProcessMetrics metrics = new ProcessMetrics(PREFIX);

  private HealthRoutes() {}

  static void addRoutes(
      HttpService service,
      ServerConfig config,
      ContentDirectory content,
      TitleReport report,
      CatalogueFollower catalogue,
      UploadAdmission admission,
      TrackerSession session,
      Supplier<Credential> credential,
      TrackerClock clock,
      Supplier<@Nullable String> problems,
      TitleSynchronizer synchronizer)
      throws IOException {
    var routes = new HealthRoutes();
    routes.metrics.addCertificate("web", config.webTls());
    routes.metrics.addCertificate("health", config.healthTls());
    routes.metrics.addGauge("slots", "Upload slots.", config::slotCount);
    routes.metrics.addGauge(
        "active_uploads", "Running uploads.", () -> admission.getStatistics().activeCount());
    routes.metrics.addGauge("titles", "Titles reported to the trackers.", report::getTitleCount);
    routes.metrics.addGauge(
        "damaged_titles", "Title files that failed a check.", content::countDamagedTitles);
    routes.metrics.addGauge(
        "registered",
        "1 once every shard has confirmed the server.",
        () -> session.isRegistered() ? 1 : 0);
    routes.metrics.addGauge(
        "credential_expiry_timestamp_seconds",
        "The Unix time at which trackers stop accepting the server's credential.",
        () -> credential.get().token().getExpiry().getEpochSecond());
    routes.metrics.addGauge(
        "failed_titles",
        "Titles whose latest copy or deletion has failed.",
        synchronizer::countFailedTitles);
    routes.metrics.addClockOffset(clock);
    routes.addUploadCounters(admission);
    FollowerHealth.addGauge(routes.metrics, catalogue);
    FollowerHealth.addRoute(service, catalogue);
    service.addRoute(
        "GET",
        "/readyz",
        Access.PUBLIC,
        call -> {
          String problem = problems.get();
          if (problem != null) {
            throw new HttpError(503, problem);
          }
          call.sendJson(Map.of("status", "ready"));
        });
    routes.metrics.addRoute(service);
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
        .register(metrics.getRegistry());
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
        .register(metrics.getRegistry());
  }
}
