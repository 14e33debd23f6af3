package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.TrackerNode;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCompletionTest {
  @ParameterizedTest
  @CsvSource({
    "draining, unreachable, ready, -1",
    "draining, follower, unreachable, 2",
    "active, follower, ready, 2"
  })
  void drainDoesNotEndOnIncompleteStatus(
      String state, String role, String spareHealth, int leaderId) throws Exception {
    var statuses =
        new ConcurrentLinkedQueue<>(
            List.of(
                createStatus(state, role, spareHealth, leaderId),
                createStatus("draining", "follower", "ready", 2)));

    awaitChange(statuses, 1, TrackerNode.State.DRAINING);

    assertThat(statuses).isEmpty();
  }

  @Test
  void removalDoesNotEndOnTheStatusOfATrackerThatHasNotHeardOfTheNode() throws Exception {
    ClusterStatus without = createStatus(List.of(createNode(4, "active", "ready")), "follower", 2);
    ClusterStatus with = createStatus("removing", "follower", "ready", 2);
    var statuses = new ConcurrentLinkedQueue<>(List.of(without, with, without, without));

    awaitChange(statuses, 1, TrackerNode.State.REMOVING);

    assertThat(statuses).isEmpty();
  }

  private static void awaitChange(
      Queue<ClusterStatus> statuses, int nodeId, TrackerNode.State state) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/v1/",
        exchange -> {
          try (exchange) {
            boolean isStatus = exchange.getRequestURI().getPath().equals("/v1/status");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.toBytes(isStatus ? statuses.remove() : 0));
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = new AdminClient(new AdminSettings(List.of(url), null), () -> "secret")) {
      NodeCommand.awaitChange(client, nodeId, state, 60);
    } finally {
      server.stop(0);
    }
  }

  private static ClusterStatus createStatus(
      String state, String role, String spareHealth, int leaderId) {
    var nodes = List.of(createNode(1, state, "ready"), createNode(4, "active", spareHealth));
    return createStatus(nodes, role, leaderId);
  }

  private static ClusterStatus createStatus(
      List<ClusterStatus.Node> nodes, String role, int leaderId) {
    var group =
        new ClusterStatus.Group(
            "shard-0", leaderId, -1, 1, Map.of(1, role), List.of(), 0, 0, Map.of());
    return new ClusterStatus(
        "test", 2, 1, true, true, true, nodes, List.of(group), List.of(), null, null, List.of());
  }

  private static ClusterStatus.Node createNode(int id, String state, String health) {
    return new ClusterStatus.Node(
        id,
        null,
        state,
        health,
        Endpoint.fromIpv4(id, 1),
        URI.create("x"),
        0,
        1,
        0,
        List.of(),
        null);
  }
}
