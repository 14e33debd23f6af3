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
import java.util.concurrent.ConcurrentLinkedQueue;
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
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/v1/status",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.toBytes(statuses.remove()));
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var client = new AdminClient(new AdminSettings(List.of(url), null), () -> "secret")) {
      NodeCommand.awaitChange(client, 1, TrackerNode.State.DRAINING, 60);
    } finally {
      server.stop(0);
    }

    assertThat(statuses).isEmpty();
  }

  private static ClusterStatus createStatus(
      String state, String role, String spareHealth, int leaderId) {
    var nodes = List.of(createNode(1, state, "ready"), createNode(4, "active", spareHealth));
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
