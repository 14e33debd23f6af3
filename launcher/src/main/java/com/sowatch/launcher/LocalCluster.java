package com.sowatch.launcher;

import static java.util.Objects.requireNonNull;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.Founding;
import com.sowatch.admin.FoundingClient;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Trackers as separate processes on loopback, with generated secrets and free ports. Node ids start
 * at 1. Closing the cluster kills its processes and leaves its directory.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CREDENTIAL_VALIDITY = Duration.ofDays(365);

  private static final String KEY_FILE_NAME = "cluster.keys";

  /** Exists from the creation of the directory's keys until its cluster is founded. */
  private static final String UNFOUNDED_FILE_NAME = "unfounded";

  private final Settings settings;
  private final IntFunction<Map<String, Object>> extraConfig;
  private final KeyRing keyRing;
  private final Deque<Integer> previousPorts = new ArrayDeque<>();
  private final List<LocalTracker> trackers = new CopyOnWriteArrayList<>();
  private final List<PortBlock> portBlocks = new CopyOnWriteArrayList<>();
  private final List<ChildProcess> otherProcesses = new CopyOnWriteArrayList<>();

  private final String credential;
  private volatile @Nullable AdminClient adminClient;

  /**
   * The shape of a cluster.
   *
   * @param directory for secrets, configurations, data and logs
   * @param jvmOptions of each tracker, such as its heap size
   * @param admissionLimit exchanges a second for each tracker; null for the default
   */
  public record Settings(
      Path directory,
      int trackerCount,
      int shardCount,
      List<String> jvmOptions,
      @Nullable Integer admissionLimit) {
    /** Starts fast and uses little CPU, at the cost of peak throughput. */
    public static final List<String> SMALL_JVM_OPTIONS =
        List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData");

    public Settings {
      Arguments.checkRange("the number of trackers", trackerCount, 1, 64);
      Arguments.checkRange("the number of shards", shardCount, 1, Limits.MAX_SHARD_COUNT);
      directory = directory.toAbsolutePath().normalize();
    }

    /** A cluster for light load. */
    public Settings(Path directory, int trackerCount, int shardCount) {
      this(directory, trackerCount, shardCount, SMALL_JVM_OPTIONS, null);
    }
  }

  private LocalCluster(Settings settings, IntFunction<Map<String, Object>> extraConfig)
      throws IOException {
    this.extraConfig = extraConfig;
    this.settings = settings;
    keyRing =
        Files.exists(getKeyFile())
            ? SecretFiles.readSecret(getKeyFile(), KeyRing::parse)
            : KeyRing.generate();
    if (Files.exists(getPortsFile())) {
      Files.readAllLines(getPortsFile()).stream()
          .filter(line -> line.matches("[1-9][0-9]{4}"))
          .forEach(line -> previousPorts.add(Integer.valueOf(line)));
    }
    credential =
        keyRing
            .issueCredential(Role.OPERATOR, 0, Instant.now().plus(CREDENTIAL_VALIDITY), null)
            .toText();
  }

  /** Starts the trackers, and waits as {@link #waitUntilReady} does. */
  public static LocalCluster start(Settings settings) throws IOException, InterruptedException {
    return start(settings, _ -> Map.of());
  }

  /** {@code extraConfig} returns further keys for the configuration file of a node id. */
  public static LocalCluster start(Settings settings, IntFunction<Map<String, Object>> extraConfig)
      throws IOException, InterruptedException {
    if (Files.exists(settings.directory.resolve(KEY_FILE_NAME))) {
      throw new IOException(
          settings.directory + " holds an earlier cluster; use an empty directory");
    }
    return startProcesses(new LocalCluster(settings, extraConfig));
  }

  /**
   * Like {@link #start}, but keeps an earlier cluster's keys and data, and its ports if they are
   * free.
   */
  public static LocalCluster startOrResume(
      Settings settings, IntFunction<Map<String, Object>> extraConfig)
      throws IOException, InterruptedException {
    return startProcesses(new LocalCluster(settings, extraConfig));
  }

  /** Returns the configuration of the first tracker of an earlier cluster, or null. */
  public static @Nullable TrackerConfig findEarlierConfig(Path directory) throws IOException {
    Path file = directory.resolve("tracker-1/tracker.yaml");
    return Files.exists(file)
        ? ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class)
        : null;
  }

  private static LocalCluster startProcesses(LocalCluster cluster)
      throws IOException, InterruptedException {
    try {
      cluster.startFounders();
      cluster.foundAtFirstStart();
      cluster.waitUntilReady();
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  public Path getDirectory() {
    return settings.directory;
  }

  public KeyRing getKeyRing() {
    return keyRing;
  }

  public Path getKeyFile() {
    return settings.directory.resolve(KEY_FILE_NAME);
  }

  /** Returns a file with an operator's credential. */
  public Path getCredentialFile() {
    return settings.directory.resolve("operator.credential");
  }

  public AdminSettings getAdminSettings() {
    return new AdminSettings(trackers.stream().map(LocalTracker::getAdminUrl).toList(), null);
  }

  /** Returns an operator's client of all trackers. It is valid until a tracker is added. */
  public AdminClient getAdminClient() {
    return requireNonNull(adminClient);
  }

  public List<LocalTracker> getTrackers() {
    return List.copyOf(trackers);
  }

  public LocalTracker getTracker(int nodeId) {
    return trackers.get(nodeId - 1);
  }

  /** Starts a tracker with the next node id, which joins by itself. */
  public synchronized LocalTracker addTracker() throws IOException {
    Map<Integer, Endpoint> memberAddresses = new TreeMap<>();
    trackers.stream()
        .map(LocalTracker::getConfig)
        .forEach(config -> memberAddresses.put(config.nodeId(), config.replicationAddress()));
    return startTracker(reservePorts(), memberAddresses);
  }

  /** Reserves ports for another process, until the cluster is closed. */
  public synchronized PortBlock reservePorts() throws IOException {
    PortBlock ports =
        previousPorts.isEmpty()
            ? PortBlock.reserve()
            : PortBlock.reservePreferring(previousPorts.removeFirst());
    portBlocks.add(ports);
    Files.write(
        getPortsFile(),
        portBlocks.stream().map(block -> Integer.toString(block.getAddress(0).port())).toList());
    return ports;
  }

  /** Starts another process, which logs to {@code name}.log and is killed with the cluster. */
  public ChildProcess startProcess(String name, String mainClassName, List<String> arguments)
      throws IOException {
    ChildProcess process =
        ChildProcess.start(
            mainClassName,
            Settings.SMALL_JVM_OPTIONS,
            arguments,
            settings.directory.resolve(name + ".log"));
    otherProcesses.add(process);
    return process;
  }

  /** Founds a cluster on empty trackers, from {@code backup} if it is not null. */
  public Founding foundCluster(@Nullable Path backup) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + READY_TIMEOUT.toNanos();
    var client = new FoundingClient(getAdminClient());
    while (true) {
      try {
        return client.foundCluster(backup, Duration.ZERO);
      } catch (HttpError e) {
        checkTrackersAlive();
        if ((e.getStatus() != 503 && !e.isRetryable()) || System.nanoTime() - deadlineNs > 0) {
          throw e;
        }
      }
      Thread.sleep(200);
    }
  }

  /** Waits until every group has a leader and all replicas, and nothing is due to move. */
  public ClusterStatus waitUntilReady() throws IOException, InterruptedException {
    return waitForStatus(status -> status.areTrackersReady() && status.isBalanced());
  }

  /** Polls the status until it meets {@code condition}; fails if a started tracker exits. */
  public ClusterStatus waitForStatus(Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (true) {
      String lastResult;
      try {
        ClusterStatus status = getAdminClient().getStatus();
        if (condition.test(status)) {
          return status;
        }
        lastResult = status.toString();
      } catch (HttpError e) {
        lastResult = e.getMessage();
      }
      checkTrackersAlive();
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "the cluster in %s did not reach the expected state within %d s: %s"
                .formatted(settings.directory, READY_TIMEOUT.toSeconds(), lastResult));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    otherProcesses.forEach(ChildProcess::kill);
    trackers.forEach(LocalTracker::kill);
    replaceAdminClient(null);
    for (PortBlock ports : portBlocks) {
      ports.close();
    }
  }

  private void checkTrackersAlive() throws IOException {
    for (LocalTracker tracker : trackers) {
      if (tracker.isStarted()) {
        tracker.getProcess().checkAlive();
      }
    }
  }

  private Path getPortsFile() {
    return settings.directory.resolve("ports");
  }

  /** Empty trackers do not show a first start: their data may have been lost. */
  private void foundAtFirstStart() throws IOException, InterruptedException {
    Path marker = settings.directory.resolve(UNFOUNDED_FILE_NAME);
    if (Files.exists(marker)) {
      foundCluster(null);
      Files.delete(marker);
    }
  }

  private void startFounders() throws IOException {
    Files.createDirectories(settings.directory);
    if (!Files.exists(getKeyFile())) {
      Files.write(settings.directory.resolve(UNFOUNDED_FILE_NAME), new byte[0]);
    }
    SecretFiles.writeSecret(getKeyFile(), keyRing.toText());
    SecretFiles.writeSecret(getCredentialFile(), credential);
    Map<Integer, Endpoint> seeds = new TreeMap<>();
    for (int nodeId = 1; nodeId <= settings.trackerCount; nodeId++) {
      seeds.put(nodeId, reservePorts().getAddress(0));
    }
    for (PortBlock ports : portBlocks) {
      startTracker(ports, seeds);
    }
  }

  private LocalTracker startTracker(PortBlock ports, Map<Integer, Endpoint> seedAddresses)
      throws IOException {
    int nodeId = trackers.size() + 1;
    Path directory = settings.directory.resolve("tracker-" + nodeId);
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("node_id", nodeId);
    values.put("data_directory", "data");
    values.put("key_file", getKeyFile().toString());
    values.put("seeds", seedAddresses);
    values.put("replication_address", ports.getAddress(0));
    values.put("admin", Map.of("address", ports.getAddress(1)));
    values.put("exchange", Map.of("address", ports.getAddress(2)));
    values.put("datagram_address", ports.getAddress(3));
    values.put("shard_count", settings.shardCount);
    values.put("admission_limit", settings.admissionLimit);
    values.putAll(extraConfig.apply(nodeId));
    Path configFile = Files.createDirectories(directory).resolve("tracker.yaml");
    Files.writeString(configFile, ConfigLoader.formatYaml(Json.MAPPER.valueToTree(values)));
    var tracker = new LocalTracker(configFile, settings.jvmOptions);
    trackers.add(tracker);
    tracker.start();
    replaceAdminClient(new AdminClient(getAdminSettings(), () -> credential));
    return tracker;
  }

  private void replaceAdminClient(@Nullable AdminClient newClient) {
    AdminClient oldClient = adminClient;
    adminClient = newClient;
    if (oldClient != null) {
      oldClient.close();
    }
  }
}
