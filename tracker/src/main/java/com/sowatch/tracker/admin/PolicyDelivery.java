package com.sowatch.tracker.admin;

import com.sowatch.core.ShardPolicy;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.ClusterView;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.RelayedPolicy;
import com.sowatch.tracker.control.Setting;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Finds the trackers that may lead a shard under an earlier policy, and accepts one for them. */
public final class PolicyDelivery {
  public static final String UNCONFIRMED_PATH = "/v1/policy/unconfirmed";
  public static final String RELAY_PATH = "/v1/policy/relayed";

  /** With the second that a poll may take, below the 5 s that clients wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The latest policy, and the trackers to relay it to. */
  public record Unconfirmed(RelayedPolicy.Version version, List<URI> adminUrls) {}

  private PolicyDelivery() {}

  static void addRoutes(HttpService http, ControlPlane control) {
    Routes.addJsonRoute(
        http, "GET", UNCONFIRMED_PATH, Access.OPERATOR, _ -> awaitConfirmations(control));
    Routes.addJsonRoute(
        http,
        "PUT",
        RELAY_PATH,
        Access.OPERATOR,
        call -> {
          control.getRelayedPolicy().acceptVersion(call.readJson(RelayedPolicy.Version.class));
          return true;
        });
  }

  private static Unconfirmed awaitConfirmations(ControlPlane control) throws InterruptedException {
    control.getStore().confirmCopy();
    Setting.Revision<ShardPolicy> latest = control.getPolicy().getRevision();
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      ClusterView view = control.collectView();
      List<Integer> nodeIds = view.findStaleQuorumIds(latest.number());
      if (nodeIds.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
        return new Unconfirmed(
            new RelayedPolicy.Version(latest.number(), latest.value()),
            nodeIds.stream().map(id -> view.layout().getNode(id).adminUrl()).toList());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
