package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.server.ContentServer;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sources and the partial files of copies between servers. */
@Timeout(120)
class ServerCopyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private SingleTracker single;

  @BeforeEach
  void publishFilm() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    Path film = Files.writeString(directory.resolve("film"), "film");
    single.runner.runCommand("publish", film, "--content-directory", directory.resolve("content"));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void partialFileOfATitleThatHasArrivedIsDeleted() throws IOException {
    Path partialFile = Files.writeString(directory.resolve("content/0.partial"), "fi");

    resources.push(new SingleTrackerRoles(single).startServer());

    await().atMost(TIMEOUT).until(() -> Files.notExists(partialFile));
  }

  @Test
  void wildcardIsLocatedAtTheCallersAddress() throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("prefixes.csv"),
            "prefix,group,metro,isp\n127.0.1.0/24,a,a,far\n127.0.0.0/24,b,b,near\n");
    Path maps = directory.resolve("maps");
    runLocal("map", "import", table, "--output-directory", maps);
    single.runner.runCommand(
        "map", "push", maps.resolve("network-map.json"), maps.resolve("cost-map.json"));
    var roles = new SingleTrackerRoles(single);
    resources.push(
        roles.startServer(
            2,
            "health_address: 127.0.0.1:0",
            Map.of("SOWATCH_SERVER_LISTEN_ADDRESS", "127.0.1.2:0")));
    await().atMost(TIMEOUT).until(() -> listServers("127.0.0.1").size() == 1);
    ContentServer near = resources.push(roles.startServer());
    await().atMost(TIMEOUT).until(() -> listServers("127.0.0.1").size() == 2);

    for (String wildcard : List.of("0.0.0.0", "::", "0.0.0.0", "::")) {
      assertThat(listServers(wildcard)).startsWith(near.getAddress());
    }
  }

  private List<Endpoint> listServers(String address) throws IOException {
    return single.client.locateTitle("film", 0, InetAddress.ofLiteral(address)).servers().stream()
        .map(ServerAddress::endpoint)
        .toList();
  }
}
