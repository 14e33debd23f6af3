package com.sowatch.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.history.FaultyProxy.Fault;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.launcher.NetworkNamespace;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Sends every kind of admin write from concurrent clients through three real trackers, while they
 * are paused, cut off and restarted. Exits with 0 if the history, the final state and a server's
 * title files are right.
 */
final class AdminWriteRunner {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final CommandRunner runner;
  private final Path contentDirectory;
  private final Workloads workloads;
  private final List<FaultyProxy> proxies = new ArrayList<>();
  private final List<ModelClient> clients = new ArrayList<>();
  private final Random random;
  private volatile boolean isRunning = true;

  private AdminWriteRunner(Path directory, long seed) throws Exception {
    random = new Random(seed);
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory, 3, 3),
            _ -> Map.of("snapshot_threshold_mib", 1, "serving_thread_count", 1));
    runner = CommandRunner.forCluster(cluster);
    contentDirectory =
        LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 4)
            .getContentDirectory();
    workloads = new Workloads(directory, contentDirectory, startUpstream());
    runner.runCommand(workloads.createPush(1, "--message=first").toArray());
    runner.runCommand(workloads.createPublication("premiere", 1).toArray());
    runner.runCommand("title", "split", "premiere", "--partitions=2");
    for (LocalTracker tracker : cluster.getTrackers()) {
      proxies.add(new FaultyProxy(tracker.getAdminUrl()));
    }
    for (ModelClient.Workload workload : workloads.listWorkloads()) {
      clients.add(
          new ModelClient(
              workload,
              cluster.getAdminSettings().urls(),
              listProxyUrls(),
              cluster.getCredentialFile(),
              random.nextLong()));
    }
  }

  /** The arguments are a directory and a seed. */
  static void main(String[] arguments) {
    try {
      NetworkNamespace.checkIsolated();
      NetworkNamespace.runCommand("ip", "link", "set", "dev", "lo", "up");
      var run = new AdminWriteRunner(Path.of(arguments[0]), Long.parseLong(arguments[1]));
      run.runClients();
      run.checkTitleFiles();
      run.checkLateInit();
      System.exit(0);
    } catch (Exception | AssertionError e) {
      e.printStackTrace(System.out);
      System.exit(1);
    }
  }

  private void runClients() throws Exception {
    List<Future<?>> results = new ArrayList<>();
    setFaults(() -> Fault.values()[Math.max(0, random.nextInt(-5, 3))]);
    try (var executor = Executors.newCachedThreadPool()) {
      for (ModelClient client : clients) {
        results.add(
            executor.submit(() -> {
              client.sendWrites(() -> isRunning);
              return client;
            }));
      }
      try {
        injectFaults();
      } finally {
        isRunning = false;
      }
    }
    for (Future<?> result : results) {
      result.get();
    }
    awaitIdleProxies();
    for (ModelClient client : clients) {
      String name = client.workload.name();
      System.out.printf(
          "%s: %d acknowledged, %d failed%n",
          name, client.acknowledgedWrites.size(), client.failedCount);
      assertThat(client.acknowledgedWrites).as(name).hasSizeGreaterThan(5);
      client.checkFinalValue();
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.getAdminClient().getDirectory().getShardCount() == 4);
  }

  private void injectFaults() throws Exception {
    for (boolean isLeader : List.of(true, false)) {
      LocalTracker tracker = awaitTracker(isLeader);
      tracker.pause();
      Thread.sleep(FAULT_DURATION);
      tracker.resume();

      cutOffTracker(awaitTracker(isLeader));
      Thread.sleep(FAULT_DURATION);
      NetworkNamespace.runCommand("nft", "delete", "table", "ip", "partition");

      tracker = awaitTracker(isLeader);
      tracker.kill();
      if (!isLeader) {
        tracker.emptyDisk();
        awaitControlSnapshots();
      }
      tracker.start();
    }
    awaitTracker(true);
    await().atMost(TIMEOUT).until(() -> tryThroughProxies("shard", "grow", 4) == 0);
    awaitTracker(true);
  }

  /** Waits until the previous fault is over, and returns the control leader or a follower. */
  private LocalTracker awaitTracker(boolean isLeader) throws Exception {
    Thread.sleep(FaultyProxy.DELAY);
    ClusterStatus status = cluster.waitForStatus(ClusterStatus::areTrackersReady);
    int leaderId =
        status.groups().stream()
            .filter(group -> group.id().equals("control"))
            .findAny()
            .orElseThrow()
            .leaderId();
    return cluster.getTracker(isLeader ? leaderId : leaderId % 3 + 1);
  }

  /** Drops the tracker's replication connections, and all new ones. */
  private void cutOffTracker(LocalTracker tracker) throws Exception {
    List<String> listenPorts =
        cluster.getTrackers().stream()
            .map(each -> Integer.toString(each.getConfig().replicationAddress().port()))
            .toList();
    String sockets;
    try (var output =
        new ProcessBuilder("ss", "-tnpH", "state", "established").start().inputReader()) {
      sockets = output.readAllAsString();
    }
    String portPairs =
        Pattern.compile(":(\\d+) .*:(\\d+) .*pid=" + tracker.getProcess().getProcessId() + ",")
            .matcher(sockets)
            .results()
            .filter(ports ->
                listenPorts.contains(ports.group(1)) || listenPorts.contains(ports.group(2)))
            .map(ports -> "%1$s . %2$s, %2$s . %1$s".formatted(ports.group(1), ports.group(2)))
            .collect(Collectors.joining(", "));
    NetworkNamespace.runWithInput(
        """
        table ip partition {
          chain output {
            type filter hook output priority 0
            tcp dport { %s } tcp flags syn drop
            tcp sport . tcp dport { %s } drop
          }
        }
        """
            .formatted(String.join(", ", listenPorts), portPairs),
        "nft",
        "-f",
        "-");
  }

  /** Fills the control log, so that an empty tracker can catch up only by a snapshot. */
  private void awaitControlSnapshots() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> {
          String prefix = random.nextLong() + "-".repeat(150);
          cluster
              .getAdminClient()
              .registerTitles(
                  new RegistrationBatch(
                      IntStream.range(0, 200)
                          .mapToObj(index ->
                              new TitleRegistration(
                                  prefix + index, "0".repeat(64), 1, 1_000, 1_000))
                          .toList(),
                      null));
          return cluster.getTrackers().stream()
              .filter(LocalTracker::isStarted)
              .map(tracker -> tracker.getConfig().dataDirectory())
              .map(data -> data.resolve("replication/groups/control/log/0000000000000000001"))
              .noneMatch(Files::exists);
        });
  }

  /** An acknowledged publication has its file until it is deleted, and then no more. */
  private void checkTitleFiles() throws IOException {
    List<TitleRecord> records = cluster.getAdminClient().listTitleRecords();
    for (ModelClient client : clients) {
      for (WriteModel.Write write : client.acknowledgedWrites) {
        if (write.request().getFirst().equals("publish")) {
          byte[] content = Files.readAllBytes((Path) write.request().get(1));
          checkTitleFile(records, content);
        }
      }
    }
  }

  private void checkTitleFile(List<TitleRecord> records, byte[] content) throws IOException {
    List<TitleRecord> matches =
        records.stream()
            .filter(record -> record.entry().title().byteCount() == content.length)
            .toList();
    assertThat(matches).as("the records of the title of %d bytes", content.length).hasSize(1);
    Path file = contentDirectory.resolve(matches.getFirst().getId() + ".title");
    if (matches.getFirst().state() == TitleRecord.State.DELETED) {
      await().atMost(TIMEOUT).until(() -> Files.notExists(file));
    } else {
      assertThat(Files.readAllBytes(file)).containsSequence(content);
    }
  }

  /** A founding's subject is everything, so it runs alone. */
  private void checkLateInit() throws Exception {
    Path backup = cluster.getDirectory().resolve("backup.zip");
    runner.runCommand("backup", backup);
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.emptyDisk();
      tracker.start();
    }
    proxies.forEach(proxy -> proxy.timeout = TIMEOUT);
    setFaults(() -> Fault.NONE);
    proxies.getFirst().faults = () -> Fault.DELAYED_REQUEST;
    assertThat(tryThroughProxies("cluster", "init", "--from", backup)).isZero();
    runner.runCommand("policy", "server-price", 0.005);
    awaitIdleProxies();
    assertThat(
            cluster
                .getAdminClient()
                .getJson("/v1/policy", JsonNode.class)
                .path("server_price")
                .asDouble())
        .isEqualTo(0.005);
  }

  private int tryThroughProxies(Object... arguments) {
    return new CommandRunner(listProxyUrls(), cluster.getCredentialFile(), null)
        .tryCommand(arguments)
        .status();
  }

  private List<URI> listProxyUrls() {
    return proxies.stream().map(proxy -> proxy.url).toList();
  }

  private void setFaults(Supplier<Fault> faults) {
    proxies.forEach(proxy -> proxy.faults = faults);
  }

  private void awaitIdleProxies() {
    await()
        .atMost(TIMEOUT)
        .until(() -> proxies.stream().allMatch(proxy -> proxy.activeRequestCount.get() == 0));
  }

  /** Serves an ALTO directory whose maps are missing, so that following it publishes nothing. */
  private static URI startUpstream() throws IOException {
    byte[] directory =
        """
        {"meta": {"default-alto-network-map": "n",
                  "cost-types": {"t": {"cost-mode": "numerical", "cost-metric": "routingcost"}}},
         "resources": {"n": {"uri": "/n", "media-type": "application/alto-networkmap+json"},
                       "c": {"uri": "/c", "media-type": "application/alto-costmap+json",
                             "uses": ["n"], "capabilities": {"cost-type-names": ["t"]}}}}
        """
            .getBytes(UTF_8);
    // The namespace has only loopback addresses, and the workload uses many of them.
    var server = HttpServer.create(new InetSocketAddress(0), 0);
    server.createContext(
        "/directory",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, directory.length);
            exchange.getResponseBody().write(directory);
          }
        });
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }
}
