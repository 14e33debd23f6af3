package com.sowatch.tracker.admin;

import com.sowatch.admin.JoinRateCache;
import com.sowatch.admin.JoinRates;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.shard.DataPlane;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tells account services how many new viewers each shard wants. */
public final class JoinRateRoutes {
  private static final NodeRpc.Method<Boolean, JoinRates> GET_RATES =
      new NodeRpc.Method<>(
          "node.getJoinRates", Boolean.class, JoinRates.class, Duration.ofMillis(500));

  private JoinRateRoutes() {}

  public static void addRoutes(HttpService http, ControlPlane control, DataPlane dataPlane) {
    control.getRpc().registerHandler(GET_RATES, _ -> new JoinRates(dataPlane.getJoinRates()));
    // However many account services ask, the other trackers get a few requests a second.
    var cache =
        new JoinRateCache(() -> collectRates(control), Runnable::run, MonotonicClock::readMs);
    Routes.addJsonRoute(http, "GET", "/v1/join-rates", Access.ACCOUNT, _ -> cache.getRates());
  }

  private static JoinRates collectRates(ControlPlane control) throws InterruptedException {
    Map<Integer, Double> rates = new HashMap<>();
    control
        .getRpc()
        .callNodes(control.getLayout().getValue().getMemberIds(), GET_RATES, true)
        .values()
        .forEach(response -> rates.putAll(response.ratesByShardId()));
    return new JoinRates(rates);
  }
}
