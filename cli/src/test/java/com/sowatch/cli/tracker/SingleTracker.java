package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.cli.CommandRunner;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.PortBlock;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A cluster of one tracker in this process, set up with the commands that an operator uses. */
final class SingleTracker implements AutoCloseable {
  final Path directory;
  private final TrackerConfig config;
  Tracker tracker;
  final AdminSettings settings;
  final AdminClient client;
  final CommandRunner runner;
  private final PortBlock ports = PortBlock.reserve();

  SingleTracker(Path directory, boolean usesTls) throws Exception {
    this(directory, usesTls, "127.0.0.1");
    waitUntilReady();
  }

  /** Advertises {@code adminHost} to other trackers, and does not wait until it is ready. */
  SingleTracker(Path directory, boolean usesTls, String adminHost) throws Exception {
    this(directory, usesTls, adminHost, "datagram_address: 127.0.0.1:%d");
    foundCluster();
  }

  static SingleTracker startDualStack(Path directory) throws Exception {
    var tracker =
        new SingleTracker(
            directory,
            false,
            "127.0.0.1",
            """
            datagram_address: "[::]:%1$d"
            public_address: 127.0.0.1:%1$d
            alternate_address: "[::1]:%1$d"
            """);
    tracker.foundCluster();
    tracker.waitUntilReady();
    return tracker;
  }

  /** {@code datagramKeys} is a format of configuration lines, whose argument is the port. */
  private SingleTracker(Path directory, boolean usesTls, String adminHost, String datagramKeys)
      throws Exception {
    String scheme = usesTls ? "https://" : "http://";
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
            %2$s
            admin:
              address: %3$s
              tls: %4$s
              url: %5$s
            """
                .formatted(
                    ports.getAddress(0),
                    datagramKeys.formatted(ports.getAddress(2).port()),
                    ports.getAddress(1),
                    usesTls ? "{certificate_file: tls.pem, key_file: tls.key}" : "null",
                    scheme + adminHost + ":" + ports.getAddress(1).port()));
    config = ConfigLoader.loadConfig(configFile, TrackerConfig.ROLE, TrackerConfig.class);
    startTracker();
    settings =
        new AdminSettings(
            List.of(URI.create(scheme + ports.getAddress(1))),
            config.admin().createClientSettings().trustFile());
    client = createClient(Files.readString(credentialFile));
    runner = new CommandRunner(settings.urls(), credentialFile, settings.trustFile());
  }

  /** Starts the tracker on whatever data the directory has, and runs no {@code cluster init}. */
  static SingleTracker startUnfounded(Path directory) throws Exception {
    return new SingleTracker(directory, false, "127.0.0.1", "datagram_address: 127.0.0.1:%d");
  }

  /** Replaces the cluster by a new one, and returns the output of {@code cluster init}. */
  String restoreBackup(Path backup) throws IOException {
    emptyDisk();
    String output = runner.runCommand("cluster", "init", "--from", backup);
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptions()
        .until(() -> client.getStatus().areTrackersReady());
    return output;
  }

  /** Restarts the tracker without its data. */
  void emptyDisk() throws IOException {
    stopTracker();
    Directories.deleteTree(config.dataDirectory());
    startTracker();
  }

  void foundCluster() {
    runner.runCommand("cluster", "init");
  }

  void startTracker() throws IOException {
    tracker = Tracker.start(config);
  }

  /** Starts it with {@code variables}, which override its configuration as the environment does. */
  void startTracker(Map<String, String> variables) throws IOException {
    tracker =
        Tracker.start(
            ConfigLoader.loadConfig(
                directory.resolve("tracker.yaml"),
                TrackerConfig.ROLE,
                TrackerConfig.class,
                variables));
  }

  void stopTracker() {
    if (tracker != null) {
      tracker.close();
      tracker = null;
    }
  }

  /** Unlike {@link #waitUntilReady}, accepts titles whose servers are down, as after a restore. */
  void waitForTrackers() {
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() ->
            assertThat(runner.tryCommand("status", "--json").output())
                .containsPattern("\"are_trackers_ready\" ?: true"));
  }

  void waitUntilReady() {
    await().atMost(Duration.ofSeconds(90)).until(() -> runner.tryCommand("status").status() == 0);
  }

  /** Waits until followers have reported lost writes to exactly these titles. */
  void awaitDivergence(String... names) {
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptions()
        .until(() -> client.getStatus().catalogue().divergedTitleNames(), List.of(names)::equals);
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
    stopTracker();
    ports.close();
  }
}
