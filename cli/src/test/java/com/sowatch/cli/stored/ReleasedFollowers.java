package com.sowatch.cli.stored;

import static com.sowatch.cli.CommandRunner.runLocal;
import static java.util.stream.Collectors.joining;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The servers and the account service of the data of dc6fd203 or a later release in this process,
 * moved to free ports. Each gets a secret file in its stored state directory, which selects that
 * directory.
 */
final class ReleasedFollowers implements AutoCloseable {
  private final CloseStack resources = new CloseStack();
  private final Path directory;
  private final String trackerUrls;

  ReleasedFollowers(Path directory, ReleasedCluster cluster) {
    this.directory = directory;
    trackerUrls =
        cluster.runner.urls().stream().map(url -> "'" + url + "'").collect(joining(",", "[", "]"));
  }

  ContentServer startServer(int serverId) throws IOException {
    // The stored credentials expire.
    Path credentialFile = directory.resolve("server-" + serverId + "-state/new.credential");
    Path keyFile = directory.resolve("cluster.keys");
    runLocal(
        "token", "server", "--id", serverId, "--key-file", keyFile, "--output", credentialFile);
    var overrides =
        Map.of(
            "SOWATCH_SERVER_LISTEN_ADDRESS", "127.0.0.1:0",
            "SOWATCH_SERVER_HEALTH_ADDRESS", "127.0.0.1:0",
            "SOWATCH_SERVER_DRAIN_SECONDS", "0",
            "SOWATCH_SERVER_CREDENTIAL_FILE", credentialFile.toString(),
            "SOWATCH_SERVER_TRACKERS_URLS", trackerUrls);
    Path file = directory.resolve("server-" + serverId + ".yaml");
    return resources.push(
        ContentServer.start(
            ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class, overrides)));
  }

  AccountService startAccountService() throws IOException {
    String address = resources.push(PortBlock.reserve()).getAddress(0).toString();
    Path stateDirectory = directory.resolve("account-state");
    for (String prefix : List.of(".catalogue-", ".locations-")) {
      try (var files = Files.newDirectoryStream(stateDirectory, prefix + "127.0.0.1-9420.gz*")) {
        for (Path file : files) {
          String name = file.getFileName().toString();
          Files.move(
              file, file.resolveSibling(name.replace("127.0.0.1-9420", address.replace(':', '-'))));
        }
      }
    }
    Path keysFile = Files.copy(directory.resolve("account.keys"), stateDirectory.resolve("keys"));
    var overrides =
        Map.of(
            "SOWATCH_ACCOUNT_LISTEN_ADDRESS", address,
            "SOWATCH_ACCOUNT_ACCOUNT_KEYS_FILE", keysFile.toString(),
            "SOWATCH_ACCOUNT_TRACKERS_URLS", trackerUrls);
    Path file = directory.resolve("account.yaml");
    return resources.push(
        AccountService.start(
            ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class, overrides)));
  }

  @Override
  public void close() {
    resources.close();
  }
}
