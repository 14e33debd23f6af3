package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.ContentServer;
import com.sowatch.server.account.AccountService;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A tracker, a server with the titles film and series/1, and an account service with a login. */
final class LoginFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  final CloseStack resources = new CloseStack();
  final IdentityProvider provider = resources.push(new IdentityProvider());
  final SingleTracker single;
  private final Endpoint accountAddress = resources.push(PortBlock.reserve()).getAddress(0);
  private ContentServer server;
  AccountService service;

  LoginFixture(Path directory) throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    server = new SingleTrackerRoles(single).startServer();
    resources.<AutoCloseable>push(this::stopServer);
    resources.<AutoCloseable>push(this::stopAccountService);
    startAccountService();
    for (String name : List.of("film", "series/1")) {
      single.runner.runCommand(
          "publish",
          Files.writeString(directory.resolve("video"), name),
          "--name=" + name,
          "--content-directory=" + directory.resolve("content"));
      awaitDescriptor(
          provider.issueToken("setup", claims -> claims.claim("sowatch_titles", "*")), name);
    }
  }

  void startAccountService() throws IOException {
    service =
        new SingleTrackerRoles(single)
            .startAccountService(
                provider.formatConfig() + "grants_copies: true\nincludes_descriptors: true\n",
                Map.of("SOWATCH_ACCOUNT_LISTEN_ADDRESS", accountAddress.toString()));
  }

  void stopServer() throws IOException {
    if (server != null) {
      server.close();
      server = null;
    }
  }

  void stopAccountService() {
    if (service != null) {
      service.close();
      service = null;
    }
  }

  HttpAccountClient createClient(String token) {
    return new HttpAccountClient(service.getUri()).setLoginTokenProvider(_ -> token);
  }

  TitleDescriptor awaitDescriptor(String token, String name) throws IOException {
    HttpAccountClient client = createClient(token);
    var credential = client.fetchCredential(null).credential();
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> client.fetchDescriptor(name, credential), Objects::nonNull);
  }

  Viewer startViewer(HttpAccountClient client) throws IOException {
    Path stateDirectory = Files.createTempDirectory(single.directory, "viewer");
    return resources.push(Viewer.createBuilder(client, stateDirectory).start());
  }

  static String readTitle(OpenTitle title) throws IOException {
    try (var stream = Channels.newInputStream(title.openChannel())) {
      return new String(stream.readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() {
    resources.close();
  }
}
