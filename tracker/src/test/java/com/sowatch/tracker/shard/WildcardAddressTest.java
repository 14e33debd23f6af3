package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.ClientCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connected socket, like a NAT, admits only datagrams from the address that it asked. */
class WildcardAddressTest {
  private final KeyRing keyRing = KeyRing.generate();

  private DataPlane startDataPlane(int port) throws IOException {
    var settings = new DataPlaneSettings(new InetSocketAddress(port), 1, null, 10);
    return DataPlane.start(1, settings, keyRing, _ -> new ShardObserver() {});
  }

  /** An expired credential gets a notice, and a valid one a refusal from this follower. */
  @ParameterizedTest
  @ValueSource(ints = {-60, 3_600})
  void replyLeavesFromTheAddressThatWasAsked(int validitySeconds) throws IOException {
    Credential credential =
        keyRing.issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(validitySeconds), null);
    try (DataPlane dataPlane = startDataPlane(0);
        var client = new TestClient(credential)) {
      int port = dataPlane.getLocalEndpoints().getFirst().port();
      List<Endpoint> endpoints =
          List.of(Endpoint.parse("127.0.0.2:" + port), Endpoint.parse("127.0.0.3:" + port));
      dataPlane.setRouting(new RoutingTable(new TrackerDirectory(1, List.of(endpoints)), Map.of()));
      dataPlane.setNodeEndpoints(Map.of(1, endpoints));

      for (Endpoint endpoint :
          List.of(endpoints.get(0), endpoints.get(1), Endpoint.parse("127.0.0.1:" + port))) {
        try (DatagramChannel channel =
            DatagramChannel.open().bind(DataPlaneCluster.ANY_LOOPBACK_PORT)) {
          channel.connect(endpoint.toSocketAddress()).configureBlocking(false);
          channel.write(
              new ClientCodec()
                  .sealExchange(credential, null, client.createExchange(Purpose.HEARTBEAT, null)));
          await("a reply from " + endpoint)
              .until(() -> channel.read(ByteBuffer.allocate(1_500)) > 0);
        }
      }
    }
  }

  @Test
  void bothReflectionsLeaveFromTheAddressThatWasAsked() throws IOException {
    Credential credential =
        keyRing.issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(3_600), null);
    try (DataPlane dataPlane = startDataPlane(0);
        DatagramChannel channel = DatagramChannel.open().bind(DataPlaneCluster.ANY_LOOPBACK_PORT)) {
      Endpoint asked =
          Endpoint.parse("127.0.0.2:" + dataPlane.getLocalEndpoints().getFirst().port());
      dataPlane.setRouting(
          new RoutingTable(new TrackerDirectory(1, List.of(List.of(asked))), Map.of()));
      dataPlane.setNodeEndpoints(Map.of(1, List.of(asked)));
      channel.configureBlocking(false);
      channel.send(
          new ClientCodec().sealProbe(credential, new Probe(1, true)), asked.toSocketAddress());

      List<Endpoint> origins = new ArrayList<>();
      await("two reflections")
          .until(() -> {
            if (channel.receive(ByteBuffer.allocate(1_500)) instanceof InetSocketAddress origin) {
              origins.add(Endpoint.fromSocketAddress(origin));
            }
            return origins.size() == 2;
          });

      assertThat(origins).doesNotHaveDuplicates().allMatch(asked::hasSameAddress);
    }
  }

  @Test
  void secondTrackerOnThePortIsRefused() throws IOException {
    try (DataPlane first = startDataPlane(0)) {
      assertThatThrownBy(() -> startDataPlane(first.getLocalEndpoints().getFirst().port()))
          .hasMessageContaining("cannot bind");
    }
  }
}
