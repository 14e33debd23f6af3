package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.server.ContentServer;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MovedServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void addressTakenDuringATrackerOutageIsLearnedFromAnotherServer() throws Exception {
    SingleTracker single = resources.push(new SingleTracker(directory, false));
    var roles = new SingleTrackerRoles(single);
    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "film"),
        "--content-directory=" + Files.createDirectories(directory.resolve("content")));
    ContentServer first = resources.push(roles.startServer());
    resources.push(roles.startServer(2, "health_address: 127.0.0.1:0", Map.of()));
    var account = new HttpAccountClient(resources.push(roles.startAccountService("")).getUri());
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchEndpoints(account).size() == 2);
    await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve(".servers-1.gz")));
    single.stopTracker();

    // Unbound connections to the other server come from 127.0.0.1.
    ContentServer moved =
        resources.push(
            roles.startServer(
                1,
                "health_address: 127.0.0.1:0",
                Map.of("SOWATCH_SERVER_LISTEN_ADDRESS", "127.0.0.2:0")));
    first.close();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(fetchEndpoints(account)).hasSize(2).contains(moved.getAddress()));
  }

  private static List<Endpoint> fetchEndpoints(HttpAccountClient account) throws IOException {
    return account
        .fetchDescriptor("film", account.fetchCredential(null).credential())
        .servers()
        .stream()
        .map(ServerAddress::endpoint)
        .toList();
  }
}
