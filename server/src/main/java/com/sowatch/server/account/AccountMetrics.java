package com.sowatch.server.account;

import com.sowatch.admin.TrackerClock;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.http.TlsFiles;
import com.sowatch.server.FollowerHealth;
import com.sowatch.server.ProcessMetrics;
import com.sowatch.server.catalogue.CatalogueFollower;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The account service's Prometheus metrics. No label holds a viewer or a title. */
final class AccountMetrics {
  private final ProcessMetrics metrics = new ProcessMetrics("sowatch_account_");
  private final Counter requests =
      Counter.builder()
          .name("sowatch_account_requests_total")
          .help("Requests, by what they asked for and their HTTP status.")
          .labelNames("route", "status")
          .register(metrics.getRegistry());
  private final Histogram durations =
      Histogram.builder()
          .name("sowatch_account_request_duration_seconds")
          .help("The time to answer a request.")
          .labelNames("route")
          .classicOnly()
          .register(metrics.getRegistry());

  AccountMetrics(
      TrackerDiscovery trackers,
      TrackerClock clock,
      CatalogueFollower catalogue,
      @Nullable TlsFiles tls,
      @Nullable TlsFiles healthTls)
      throws IOException {
    metrics.addGauge(
        "trackers_reachable",
        "1 if a tracker answered the latest poll.",
        () -> trackers.isReachable() ? 1 : 0);
    metrics.addClockOffset(clock);
    FollowerHealth.addGauge(metrics, catalogue);
    metrics.addCertificate("public", tls);
    metrics.addCertificate("health", healthTls);
  }

  void addJwksGauge(JwksCache jwks) {
    metrics.addGauge(
        "jwks_reachable",
        "1 if the latest fetch of the JWKS succeeded.",
        () -> jwks.isFailing() ? 0 : 1);
  }

  void addRoute(HttpService service) {
    metrics.addRoute(service);
  }

  HttpService.Handler measureHandler(String route, HttpService.Handler handler) {
    // An alert sees no increase in a series that starts at its first failure.
    List.of("200", "500", "503").forEach(status -> requests.initLabelValues(route, status));
    return call -> {
      long startNs = System.nanoTime();
      int status = 200;
      try {
        handler.handleCall(call);
      } catch (IOException | InterruptedException | RuntimeException e) {
        status = HttpError.findStatus(e);
        throw e;
      } finally {
        requests.labelValues(route, Integer.toString(status)).inc();
        durations.labelValues(route).observe((System.nanoTime() - startNs) / 1e9);
      }
    };
  }
}
