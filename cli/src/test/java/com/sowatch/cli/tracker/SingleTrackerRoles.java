package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Starts the other roles for a {@link SingleTracker} in this process. With TLS, they need
 * trust.pem.
 */
record SingleTrackerRoles(SingleTracker single) {
  ContentServer startServer() throws IOException {
    return startServer("health_address: 127.0.0.1:0");
  }

  ContentServer startServer(String healthConfig) throws IOException {
    return startServer(1, healthConfig, Map.of());
  }

  ContentServer startServer(int serverId, String healthConfig, Map<String, String> overrides)
      throws IOException {
    String credentialName =
        serverId == 1 ? "server.credential" : "server-" + serverId + ".credential";
    runKeyCommand("access.keys", "keys", "access");
    runKeyCommand(credentialName, "token", "server", "--id=" + serverId);
    Files.createDirectories(single.directory.resolve("content"));
    Path file =
        writeConfig(
            "server",
            """
            content_directory: content
            credential_file: %s
            access_keys_file: access.keys
            drain_seconds: 0
            """
                    .formatted(credentialName)
                + healthConfig);
    return ContentServer.start(
        ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class, overrides));
  }

  AccountService startAccountService(String extraConfig) throws IOException {
    return startAccountService(extraConfig, Map.of());
  }

  AccountService startAccountService(String extraConfig, Map<String, String> overrides)
      throws IOException {
    runKeyCommand("account.keys", "keys", "account");
    Path file = writeConfig("account", "account_keys_file: account.keys\n" + extraConfig);
    return AccountService.start(
        ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class, overrides));
  }

  private void runKeyCommand(String outputName, String... command) {
    runLocal(
        Stream.concat(
                Stream.of(command),
                Stream.of(
                    "--key-file",
                    single.getKeyFile(),
                    "--output",
                    single.directory.resolve(outputName)))
            .toArray());
  }

  private Path writeConfig(String role, String text) throws IOException {
    return Files.writeString(
        single.directory.resolve(role + ".yaml"),
        "listen_address: 127.0.0.1:0\ntrackers: {urls: ['%s'], trust_file: %s}\n%s"
            .formatted(
                single.settings.urls().getFirst(),
                single.settings.trustFile() == null ? "null" : "trust.pem",
                text));
  }
}
