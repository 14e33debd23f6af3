package com.sowatch.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.transport.FoundingGuard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final byte[] REQUEST = {1, 2, 3};

  @TempDir Path directory;
  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, InetSocketAddress> confirmedAddresses = new ConcurrentHashMap<>();
  private final List<ReplicationHost> hosts = new ArrayList<>();

  @AfterEach
  void closeHosts() {
    hosts.forEach(ReplicationHost::close);
  }

  @Test
  void largestMessageMakesRoundTripAndLargerOneIsRefused() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    byte[] largest = new byte[Messenger.MAX_MESSAGE_BYTES];
    new Random(1).nextBytes(largest);

    assertThat(Arrays.equals(client.sendRequest(2, "echo", largest, TIMEOUT).join(), largest))
        .isTrue();
    assertFails(client.sendRequest(2, "echo", new byte[largest.length + 1], TIMEOUT), "exceeds");
  }

  @Test
  void localAndRemoteRequestsBehaveAlike() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    for (Messenger server : List.of(client, startNode("test", 2, 'a'))) {
      server.registerHandler("sender", (id, _) -> completedFuture(new byte[] {(byte) id}));
      server.registerHandler("hang", (_, _) -> new CompletableFuture<>());
      server.registerHandler(
          "throw",
          (_, _) -> {
            throw new IllegalStateException("not the leader");
          });
    }

    for (int nodeId : List.of(1, 2)) {
      assertThat(client.sendRequest(nodeId, "sender", REQUEST, TIMEOUT).join()).containsExactly(1);
      assertFails(client.sendRequest(nodeId, "throw", REQUEST, TIMEOUT), "not the leader");
      assertFails(client.sendRequest(nodeId, "other", REQUEST, TIMEOUT), "no handler");
      assertFails(client.sendRequest(nodeId, "hang", REQUEST, Duration.ofMillis(50)), "timeout");
    }
    assertFails(client.sendRequest(3, "echo", REQUEST, TIMEOUT), "no known address");
  }

  @Test
  void eachEndMustTrustSecretOfOther() throws IOException {
    Messenger rotated = startNode("test", 1, 'b', 'a');
    Messenger prepared = startNode("test", 2, 'a', 'b');
    Messenger outdated = startNode("test", 3, 'a');

    assertThat(rotated.sendRequest(2, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertThat(prepared.sendRequest(3, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertFails(rotated.sendRequest(3, "echo", REQUEST, TIMEOUT), "unreachable");
    assertFails(outdated.sendRequest(1, "echo", REQUEST, TIMEOUT), "different cluster secret");
  }

  @Test
  void replacedSecretsApplyToNewConnections() throws IOException {
    HostSettings settings = createSettings("test", 1, TestCluster.ANY_LOOPBACK_PORT, 'a');
    startNode(settings);
    Messenger outdated = startNode("test", 2, 'a', 'b');
    Messenger current = startNode("test", 3, 'b');

    settings.identity().replaceSecrets(List.of(createSecret('b')));

    assertThat(current.sendRequest(1, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertFails(outdated.sendRequest(1, "echo", REQUEST, TIMEOUT), "unreachable");
  }

  @Test
  void establishedConnectionEndsWithItsSecret() throws IOException {
    HostSettings settings = createSettings("test", 1, TestCluster.ANY_LOOPBACK_PORT, 'a');
    startNode(settings);
    Messenger outdated = startNode("test", 2, 'a');
    assertThat(outdated.sendRequest(1, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);

    settings.identity().replaceSecrets(List.of(createSecret('b')));

    assertFails(outdated.sendRequest(1, "echo", REQUEST, TIMEOUT), "unreachable");
  }

  @Test
  void establishedConnectionEndsOnceFoundingIdsDiffer() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    hosts.getFirst().setFoundingId("first");
    assertThat(client.sendRequest(2, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);

    hosts.getLast().setFoundingId("second");

    assertFails(client.sendRequest(2, "echo", REQUEST, TIMEOUT), "unreachable");
  }

  @Test
  void dataWithoutAFoundingIdMeetsOnlyClustersThatOnceHadNone() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    startNode("test", 3, 'a');
    hosts.get(0).setFoundingId(FoundingGuard.UNKNOWN_ID);
    hosts.get(1).setFoundingId("assigned-after-an-upgrade");
    hosts.get(2).setFoundingId(FoundingGuard.createFoundingId());

    assertThat(client.sendRequest(2, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    assertFails(client.sendRequest(3, "echo", REQUEST, TIMEOUT), FoundingGuard.REFUSAL_REASON);
    assertThat(hosts.get(0).listOtherFoundingNodeIds()).containsExactly(3);
    assertThat(hosts.get(2).listOtherFoundingNodeIds()).containsExactly(1);
  }

  @Test
  void callToARemovedNodeIsNoContactWithAnotherFounding() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    hosts.getFirst().setFoundingId("first");
    hosts.getFirst().setRemovedNodes(nodeId -> nodeId == 2);
    hosts.getLast().setFoundingId("second");

    assertFails(client.sendRequest(2, "echo", REQUEST, TIMEOUT), FoundingGuard.REFUSAL_REASON);
    assertThat(hosts).allMatch(host -> host.listOtherFoundingNodeIds().isEmpty());
  }

  @Test
  void anotherClusterIsNoSecondFounding() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test2", 2, 'a');
    hosts.getFirst().setFoundingId("first");
    hosts.getLast().setFoundingId("second");

    assertFails(client.sendRequest(2, "echo", REQUEST, TIMEOUT), "found protocol 1, cluster test2");
    assertThat(hosts.getLast().listOtherFoundingNodeIds()).isEmpty();
  }

  @Test
  void healthyConnectionEndsOnlyAfterLastingChangeOfAddress() throws Exception {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    startNode("test", 3, 'a');
    startNode("test", 4, 'a');
    for (int nodeId : List.of(2, 4)) {
      client.sendRequest(nodeId, "echo", REQUEST, TIMEOUT).join();
      addresses.put(nodeId, addresses.get(3));
    }

    confirmedAddresses.put(2, addresses.get(3));

    assertThat(client.sendRequest(2, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          client.sendRequest(4, "echo", REQUEST, TIMEOUT).join();
          assertFails(client.sendRequest(2, "echo", REQUEST, TIMEOUT), "cluster test, node 3");
        });
    Thread.sleep(500); // The other link may have first checked its address a little later.
    assertThat(client.sendRequest(4, "echo", REQUEST, TIMEOUT).join()).isEqualTo(REQUEST);
  }

  @Test
  void shortSecretIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClusterIdentity.deriveFromSecrets(List.of(new byte[31])));
  }

  @Test
  void addressOfAnotherNodeOrClusterIsDetected() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    startNode("test", 2, 'a');
    startNode("staging", 4, 'a');
    addresses.put(3, addresses.get(2));

    assertFails(
        client.sendRequest(3, "echo", REQUEST, TIMEOUT), "found protocol 1, cluster test, node 2");
    assertFails(
        client.sendRequest(4, "echo", REQUEST, TIMEOUT), "found protocol 1, cluster staging");
  }

  @Test
  void silentNodeFillsBoundedQueueWithoutBlockingSender() throws IOException {
    Messenger client = startNode("test", 1, 'a');
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      addresses.put(2, (InetSocketAddress) silent.getLocalSocketAddress());
      byte[] largest = new byte[Messenger.MAX_MESSAGE_BYTES];

      var results =
          Stream.generate(() -> client.sendRequest(2, "echo", largest, TIMEOUT)).limit(4).toList();

      assertFails(results.getLast(), "queue to node 2 is full");
      assertFails(results.getFirst(), "nothing received");
    }
  }

  @Test
  void clientWithoutTlsIsDisconnected() throws IOException {
    startNode("test", 1, 'a');
    InetSocketAddress address = addresses.get(1);
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(16); // At most an alert.
    }
  }

  @Test
  void addressInUseIsReportedAndReleasesDataDirectory() throws IOException {
    startNode("test", 1, 'a');
    HostSettings conflicting = createSettings("test", 2, addresses.get(1), 'a');

    assertThatIOException()
        .isThrownBy(() -> ReplicationHost.start(conflicting))
        .withMessageContaining("cannot listen");

    startNode("test", 2, 'a');
  }

  private Messenger startNode(String clusterId, int nodeId, char... secretLetters)
      throws IOException {
    return startNode(
        createSettings(clusterId, nodeId, TestCluster.ANY_LOOPBACK_PORT, secretLetters));
  }

  private Messenger startNode(HostSettings settings) throws IOException {
    var host = ReplicationHost.start(settings);
    hosts.add(host);
    addresses.put(settings.nodeId(), host.getLocalAddress());
    host.getMessenger().registerHandler("echo", (_, request) -> completedFuture(request));
    return host.getMessenger();
  }

  private HostSettings createSettings(
      String clusterId, int nodeId, InetSocketAddress address, char... secretLetters) {
    List<byte[]> secrets = new ArrayList<>();
    for (char letter : secretLetters) {
      secrets.add(createSecret(letter));
    }
    return new HostSettings(
        clusterId,
        nodeId,
        directory.resolve("node-" + nodeId),
        address,
        ClusterIdentity.deriveFromSecrets(secrets),
        new AddressResolver() {
          @Override
          public InetSocketAddress resolveAddress(int targetId) {
            return addresses.get(targetId);
          }

          @Override
          public InetSocketAddress findConfirmedAddress(int targetId) {
            return confirmedAddresses.get(targetId);
          }
        },
        HostSettings.DEFAULT_ELECTION_TIMEOUT,
        HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES);
  }

  private static byte[] createSecret(char letter) {
    return String.valueOf(letter).repeat(32).getBytes(US_ASCII);
  }

  private static void assertFails(CompletableFuture<byte[]> result, String message) {
    assertThatThrownBy(result::join)
        .hasCauseInstanceOf(ReplicationException.class)
        .hasMessageContaining(message);
  }
}
