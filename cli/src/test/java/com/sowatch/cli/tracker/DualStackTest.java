package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerStatistics;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.publishing.Publisher;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One tracker, one server and the account service play a title to viewers of both families. */
class DualStackTest {
  private static final int PIECE_BYTES = 100_000;
  private static final InetAddress IPV4 = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress IPV6 = InetAddress.ofLiteral("::1");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final byte[] content = new byte[400_000];
  private int viewerCount;

  @Test
  void viewersGetTrackersServersAndPeersOfTheirOwnFamily() throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(IPV6) != null, "this host has no IPv6");
    new Random(1).nextBytes(content);
    try (var tracker = SingleTracker.startDualStack(directory);
        PortBlock ports = PortBlock.reserve()) {
      KeyRing keyRing = KeyRing.parse(Files.readString(tracker.getKeyFile()));
      Path file = Files.write(directory.resolve("film"), content);
      Publisher.publishFile(
          tracker.client, file, directory.resolve("content"), "film", PIECE_BYTES, 2e5);
      try (var _ = startServer(tracker, keyRing, ports);
          AccountService account = startAccountService(tracker, keyRing)) {
        var client = new HttpAccountClient(account.getUri());
        for (InetAddress address : List.of(IPV6, IPV4)) {
          checkEndpoints(client, Endpoint.fromAddress(address, 0).getFamily());
          try (Viewer first = startViewer(client, address)) {
            // Only the first piece is direct, unless the viewer gets no list.
            await()
                .atMost(TIMEOUT)
                .pollInSameThread()
                .until(() -> playWithoutSlots(client, address).directBytes() <= PIECE_BYTES);
            playTitle(first);
            await()
                .atMost(TIMEOUT)
                .pollInSameThread()
                .until(() -> playWithoutSlots(client, address).peerBytes() > 0);
            await().atMost(TIMEOUT).untilAsserted(() -> assertOpenPeerIsShown(tracker, address));
          }
        }
      }
    }
  }

  private static void assertOpenPeerIsShown(SingleTracker tracker, InetAddress address)
      throws Exception {
    assertThat(tracker.runner.runCommand("status"))
        .containsPattern("clients by reachability: .*[1-9]\\d* open");
    assertThat(
            tracker.runner.runCommand(
                "explain", "film", address.getHostAddress(), "--reachability=udp_blocked"))
        .containsPattern("peer +open");
    URI metricsUrl = tracker.settings.urls().getFirst().resolve("/metrics");
    try (InputStream metrics = metricsUrl.toURL().openStream()) {
      assertThat(metrics)
          .asString(UTF_8)
          .containsPattern("sowatch_tracker_clients\\{reachability=\"open\"} [1-9]")
          .containsPattern("sowatch_tracker_probes_total [1-9]");
    }
  }

  /** Checks the descriptor, and the route in the reply to an outdated routing version. */
  private static void checkEndpoints(HttpAccountClient client, AddressFamily family)
      throws Exception {
    Credential credential = client.fetchCredential(null).credential();
    TitleDescriptor descriptor = client.selectFamily(family).fetchDescriptor("film", credential);
    assertThat(descriptor.servers())
        .singleElement()
        .matches(server -> server.endpoint().getFamily() == family);
    Endpoint replica = descriptor.trackers().getRoute(0).replicas().getFirst();
    assertThat(replica.getFamily()).isEqualTo(family);

    var codec = new ClientCodec();
    var exchange =
        new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 0, null, null, Usage.NONE, 0);
    ByteBuffer reply = ByteBuffer.allocate(1_500);
    try (DatagramChannel channel = DatagramChannel.open().connect(replica.toSocketAddress())) {
      channel.configureBlocking(false);
      await()
          .atMost(TIMEOUT)
          .until(() -> {
            channel.write(codec.sealExchange(credential, null, exchange));
            return channel.read(reply) > 0;
          });
    }
    assertThat(codec.openReply(credential.sessionKey(), reply.flip()).route().replicas())
        .containsExactly(replica);
  }

  private ViewerStatistics playWithoutSlots(HttpAccountClient client, InetAddress address)
      throws Exception {
    try (Viewer viewer = createBuilder(client, address).setSlotCount(0).start()) {
      playTitle(viewer);
      return viewer.getStatistics();
    }
  }

  private Viewer startViewer(HttpAccountClient client, InetAddress address) throws Exception {
    return createBuilder(client, address).start();
  }

  private ViewerBuilder createBuilder(HttpAccountClient client, InetAddress address) {
    return Viewer.createBuilder(client, directory.resolve("viewer-" + viewerCount++))
        .setLocalAddress(address);
  }

  private void playTitle(Viewer viewer) throws Exception {
    try (InputStream input = Channels.newInputStream(viewer.openTitle("film").openChannel())) {
      assertThat(input.readAllBytes()).isEqualTo(content);
    }
  }

  private ContentServer startServer(SingleTracker tracker, KeyRing keyRing, PortBlock ports)
      throws Exception {
    Instant expiry = Instant.now().plusSeconds(3_600);
    int port = ports.getAddress(0).port();
    return ContentServer.start(
        new ServerConfig(
            new Endpoint(0, 0, port),
            Endpoint.fromAddress(IPV6, port),
            directory.resolve("content"),
            20,
            8,
            writeSecret(
                "server.credential",
                keyRing.issueCredential(Role.SERVER, 1, expiry, null).toText()),
            writeSecret("access.keys", keyRing.deriveAccessKeys().toText()),
            tracker.settings,
            0,
            ports.getAddress(1),
            null,
            List.of(),
            List.of(),
            null,
            null));
  }

  private AccountService startAccountService(SingleTracker tracker, KeyRing keyRing)
      throws Exception {
    writeSecret("account.keys", keyRing.deriveAccountKeys().toText());
    Path configFile =
        Files.writeString(
            directory.resolve("account.yaml"),
            """
            listen_address: 127.0.0.1:0
            account_keys_file: account.keys
            trackers: {urls: ["%s"]}
            """
                .formatted(tracker.settings.urls().getFirst()));
    return AccountService.start(
        ConfigLoader.loadConfig(configFile, AccountConfig.ROLE, AccountConfig.class));
  }

  private Path writeSecret(String name, String text) throws Exception {
    SecretFiles.writeSecret(directory.resolve(name), text);
    return directory.resolve(name);
  }
}
