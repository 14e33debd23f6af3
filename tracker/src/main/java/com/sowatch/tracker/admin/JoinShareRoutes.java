package com.sowatch.tracker.admin;

import com.sowatch.admin.JoinShareCache;
import com.sowatch.admin.JoinShares;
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
public final class JoinShareRoutes {
  private static final NodeRpc.Method<Boolean, JoinShares> GET_SHARES =
      new NodeRpc.Method<>(
          "node.getJoinShares", Boolean.class, JoinShares.class, Duration.ofMillis(500));

  private JoinShareRoutes() {}

  public static void addRoutes(HttpService http, ControlPlane control, DataPlane dataPlane) {
    control.getRpc().registerHandler(GET_SHARES, _ -> new JoinShares(dataPlane.getJoinShares()));
    // However many account services ask, the other trackers get a few requests a second.
    var cache =
        new JoinShareCache(() -> collectShares(control), Runnable::run, MonotonicClock::readMs);
    Routes.addJsonRoute(http, "GET", "/v1/join-shares", Access.ACCOUNT, _ -> cache.getShares());
  }

  private static JoinShares collectShares(ControlPlane control) throws InterruptedException {
    Map<Integer, Double> shares = new HashMap<>();
    control
        .getRpc()
        .callNodes(control.getLayout().getValue().getMemberIds(), GET_SHARES, true)
        .values()
        .forEach(response -> shares.putAll(response.sharesByShardId()));
    return new JoinShares(shares);
  }
}
