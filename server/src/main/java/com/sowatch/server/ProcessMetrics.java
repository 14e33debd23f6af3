package com.sowatch.server;

import com.sowatch.admin.TrackerClock;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.http.TlsFiles;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The Prometheus metrics of a server or an account service, under one prefix. */
public final class ProcessMetrics {
  private final String prefix;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Gauge certificateExpiries;

  public ProcessMetrics(String prefix) {
    this.prefix = prefix;
    certificateExpiries =
        Gauge.builder()
            .name(prefix + "certificate_expiry_timestamp_seconds")
            .help("The Unix time at which the loaded certificate expires.")
            .labelNames("listener")
            .register(registry);
  }

  public PrometheusRegistry getRegistry() {
    return registry;
  }

  public void addGauge(String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(prefix + name)
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }

  public void addClockOffset(TrackerClock clock) {
    addGauge(
        "clock_offset_seconds",
        "How far this host's clock is ahead of the trackers'.",
        clock::measureOffsetSeconds);
  }

  /** Call once the listener has loaded {@code tls}. */
  public void addCertificate(String listener, @Nullable TlsFiles tls) throws IOException {
    if (tls != null) {
      certificateExpiries.labelValues(listener).set((double) tls.readExpiry().getEpochSecond());
    }
  }

  public void addRoute(HttpService service) {
    var writer = PrometheusTextFormatWriter.create();
    service.addRoute(
        "GET",
        "/metrics",
        Access.PUBLIC,
        call -> writer.write(call.startStream(writer.getContentType()), registry.scrape()));
  }
}
