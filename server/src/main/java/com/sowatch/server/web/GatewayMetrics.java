package com.sowatch.server.web;

import com.sowatch.server.ProcessMetrics;
import com.sowatch.source.net.EnumCounters;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import java.util.Locale;

/** The counters of a web gateway. Thread-safe. */
final class GatewayMetrics {
  private static final String PREFIX = "sowatch_web_gateway_";

  /** What became of a datagram. */
  enum Outcome {
    TO_TRACKER,
    TO_BROWSER,
    UNKNOWN_TRACKER,
    UNKNOWN_CONNECTION,
    STUN_ANSWERED,
    STUN_RATE_LIMITED,
    STUN_MALFORMED
  }

  final ProcessMetrics process = new ProcessMetrics(PREFIX);
  final EnumCounters<Outcome> datagrams =
      addCounters("datagrams_total", "Datagrams, by outcome.", "outcome", Outcome.class);
  final EnumCounters<CloseCause> closes =
      addCounters(
          "closes_total",
          "Connections that the gateway refused or closed.",
          "cause",
          CloseCause.class);

  private <E extends Enum<E>> EnumCounters<E> addCounters(
      String name, String help, String label, Class<E> type) {
    var counters = new EnumCounters<>(type);
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .callback(callback -> {
          for (E key : type.getEnumConstants()) {
            callback.call((double) counters.getCount(key), key.name().toLowerCase(Locale.ROOT));
          }
        })
        .register(process.getRegistry());
    return counters;
  }
}
