package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.cli.CommandRunner;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.lab.launcher.PortBlock;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A cluster of one tracker in this process, set up with the commands that an operator uses. */
final class SingleTracker implements AutoCloseable {
  final Path directory;
  final Tracker tracker;
  final AdminSettings settings;
  final AdminClient client;
  final CommandRunner runner;
  private final PortBlock ports = PortBlock.reserve();

  SingleTracker(Path directory, boolean usesTls) throws Exception {
    this.directory = directory;
    Path credentialFile = directory.resolve("operator.credential");
    runLocal("keys", "generate", "--key-file", getKeyFile());
    runLocal("token", "operator", "--key-file", getKeyFile(), "--output", credentialFile);
    if (usesTls) {
      runLocal(
          "keys",
          "certificate",
          directory.resolve("tls.pem"),
          directory.resolve("tls.key"),
          "--host=127.0.0.1");
    }
    Path configFile =
        Files.writeString(
            directory.resolve("tracker.yaml"),
            """
            node_id: 1
            data_directory: data
            key_file: cluster.keys
            shard_count: 2
            seeds: {1: "%1$s"}
            replication_address: %1$s
            datagram_address: %2$s
            admin:
              address: %3$s
              tls: %4$s
            """
                .formatted(
                    ports.getAddress(0),
                    ports.getAddress(2),
                    ports.getAddress(1),
                    usesTls ? "{certificate_file: tls.pem, key_file: tls.key}" : "null"));
    var config = ConfigLoader.loadConfig(configFile, TrackerConfig.ROLE, TrackerConfig.class);
    tracker = Tracker.start(config);
    settings = config.admin().createClientSettings();
    client = createClient(Files.readString(credentialFile));
    runner = new CommandRunner(settings.urls(), credentialFile, settings.trustFile());
    while (runner.tryCommand("status").status() != 0) {
      Thread.sleep(50);
    }
  }

  Path getKeyFile() {
    return directory.resolve("cluster.keys");
  }

  AdminClient createClient(String credential) throws IOException {
    return new AdminClient(settings, credential::strip);
  }

  @Override
  public void close() throws IOException {
    client.close();
    tracker.close();
    ports.close();
  }
}
