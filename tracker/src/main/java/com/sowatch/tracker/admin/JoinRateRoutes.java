package com.sowatch.tracker.admin;

import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.JoinDemand;
import com.sowatch.admin.JoinRateCache;
import com.sowatch.admin.JoinRates;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.shard.DataPlane;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells account services how many new viewers each shard wants. */
public final class JoinRateRoutes {
  private static final NodeRpc.Method<Boolean, JoinRates> GET_RATES =
      new NodeRpc.Method<>(
          "node.getJoinRates", Boolean.class, JoinRates.class, Duration.ofMillis(500));

  private static final NodeRpc.Method<Boolean, JoinDemand[]> GET_DEMANDS =
      new NodeRpc.Method<>(
          "node.getJoinDemands", Boolean.class, JoinDemand[].class, Duration.ofMillis(500));

  /** A service with any demand reports it several times in this period. */
  private static final Duration DEMAND_VALIDITY = Duration.ofSeconds(2);

  private final ControlPlane control;
  private final Map<Integer, JoinDemand> localDemands = createDemandMap();
  private final Map<Integer, JoinDemand> allDemands = createDemandMap();

  private JoinRateRoutes(ControlPlane control) {
    this.control = control;
  }

  public static void addRoutes(HttpService http, ControlPlane control, DataPlane dataPlane) {
    var routes = new JoinRateRoutes(control);
    control.getRpc().registerHandler(GET_RATES, _ -> new JoinRates(dataPlane.getJoinRates()));
    control
        .getRpc()
        .registerHandler(GET_DEMANDS, _ -> routes.localDemands.values().toArray(JoinDemand[]::new));
    // However many account services ask, the other trackers get a few requests a second.
    var cache = new JoinRateCache(routes::collectRates, Runnable::run, MonotonicClock::readMs);
    Routes.addJsonRoute(http, "GET", "/v1/join-rates", Access.ACCOUNT, _ -> cache.getRates());
    Routes.addJsonRoute(
        http,
        "POST",
        "/v1/join-rates",
        Access.ACCOUNT,
        call -> routes.computeShare(call.readJson(JoinDemand.class), cache));
  }

  private static Map<Integer, JoinDemand> createDemandMap() {
    return CacheBuilder.newBuilder()
        .expireAfterWrite(DEMAND_VALIDITY)
        .maximumSize(1_000)
        .<Integer, JoinDemand>build()
        .asMap();
  }

  private JoinRates computeShare(JoinDemand demand, JoinRateCache cache) {
    localDemands.put(demand.serviceId(), demand);
    return cache
        .getRates()
        .computeShare(
            allDemands.values().stream()
                .filter(other -> other.serviceId() != demand.serviceId())
                .toList());
  }

  private void collectDemands() {
    try {
      control
          .getRpc()
          .callNodes(control.getLayout().getValue().getMemberIds(), GET_DEMANDS, true)
          .values()
          .stream()
          .flatMap(Arrays::stream)
          .forEach(demand -> allDemands.put(demand.serviceId(), demand));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private JoinRates collectRates() throws InterruptedException {
    if (!localDemands.isEmpty()) {
      // In parallel, so that a silent tracker does not delay the rates twice.
      var _ = CompletableFuture.runAsync(this::collectDemands, Thread::startVirtualThread);
    }
    Map<Integer, Double> rates = new HashMap<>();
    control
        .getRpc()
        .callNodes(control.getLayout().getValue().getMemberIds(), GET_RATES, true)
        .values()
        .forEach(response -> rates.putAll(response.ratesByShardId()));
    return new JoinRates(rates, control.getRouting().listSplitShardIds());
  }
}
