package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.ServerAgent;
import com.sowatch.source.net.ReplyListener;
import com.sowatch.source.net.UdpTrackerTransport;
import com.sowatch.source.runtime.AgentDriver;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Times the admin API, the account service and the commands against three tracker processes;
 * docs/interfaces.md has the command. The arguments are the counts of titles, servers and shards.
 */
final class AdminBenchmark {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final CloseStack resources;
  private final int titleCount;
  private LocalCluster cluster;
  private LocalDelivery delivery;

  private interface Call {
    void runCall(int index) throws Exception;
  }

  /** A server's production logic on a socket of its own, without content. */
  private static final class RegisteredServer implements ReplyListener {
    private ServerAgent agent;
    private AgentDriver driver;
    private volatile boolean isRegistered;

    @Override
    public void onReply(Reply reply) {
      driver.postEvent(nowMs -> {
        agent.onReply(reply, nowMs);
        isRegistered = agent.isRegistered();
      });
    }

    @Override
    public void onCredentialRejected() {
      throw new IllegalStateException("the credential was rejected");
    }
  }

  private AdminBenchmark(CloseStack resources, int titleCount) {
    this.resources = resources;
    this.titleCount = titleCount;
  }

  public static void main(String[] arguments) throws Exception {
    int[] counts = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    try (CloseStack resources = new CloseStack()) {
      Path directory = Files.createTempDirectory("sowatch-benchmark-");
      resources.<AutoCloseable>push(() -> Directories.deleteTree(directory));
      var benchmark = new AdminBenchmark(resources, counts[0]);
      benchmark.startCluster(directory, counts[1], counts[2]);
      benchmark.measureRequests();
      benchmark.measureCommands();
      benchmark.measureRestart();
    }
  }

  private void startCluster(Path directory, int serverCount, int shardCount) throws Exception {
    System.out.printf(
        "%-44s %7s %9s %9s %9s %12s%n", "", "calls", "p50 ms", "p99 ms", "calls/s", "tracker CPU");
    var settings = new LocalCluster.Settings(directory, 3, shardCount, List.of("-Xmx3g"), null);
    measureCalls(
        "found the cluster", 1, 1, _ -> cluster = resources.push(LocalCluster.start(settings)));
    String digest = "ab".repeat(32);
    measureCalls(
        "register a title",
        titleCount,
        8,
        i ->
            cluster
                .getAdminClient()
                .registerTitle(new TitleRegistration("t" + i, digest, 1L << 31, 2_000_000, 3_200)));
    delivery = LocalDelivery.start(cluster, List.of(LOOPBACK), 100);
    measureCalls("register all servers", 1, 1, _ -> registerServers(serverCount));
    measureCalls("idle for 10 s", 1, 1, _ -> Thread.sleep(10_000));
  }

  /** As in the reference workload, a server holds the top 5% of titles and 1/30 of the others. */
  private void registerServers(int serverCount) throws Exception {
    IoThreads threads = resources.push(new IoThreads(1, 1));
    TrackerDirectory directory = cluster.getAdminClient().getDirectory();
    List<RegisteredServer> servers = new ArrayList<>();
    for (int serverId = 2; serverId <= serverCount; serverId++) {
      servers.add(startServer(serverId, threads.getEventLoops().next(), directory));
    }
    long deadlineMs = MonotonicClock.readMs() + 180_000;
    while (!servers.stream().allMatch(server -> server.isRegistered)) {
      if (MonotonicClock.readMs() > deadlineMs) {
        throw new IOException("the servers were not registered within 180 s");
      }
      Thread.sleep(20);
    }
  }

  private RegisteredServer startServer(int serverId, EventLoop loop, TrackerDirectory directory)
      throws IOException {
    var random = new SplittableRandom(serverId);
    BitSet titleIds = new BitSet();
    for (int i = 0; i < titleCount; i++) {
      titleIds.set(i, i <= titleCount / 20 || random.nextInt(30) == 0 || serverId == 2);
    }
    Credential credential =
        cluster
            .getKeyRing()
            .issueCredential(Role.SERVER, serverId, Instant.now().plusSeconds(3_600), null);
    var server = new RegisteredServer();
    var transport =
        resources.push(
            new UdpTrackerTransport(loop, new InetSocketAddress(LOOPBACK, 0), credential, server));
    server.driver = new AgentDriver(loop, nowMs -> server.agent.poll(nowMs));
    resources.<AutoCloseable>push(() -> server.driver.stop(_ -> {}));
    server.driver.postEvent(nowMs -> {
      server.agent = new ServerAgent(serverId, 1, 1_000, directory, transport, random, nowMs);
      server.agent.setTitles(titleIds, nowMs);
    });
    return server;
  }

  private void measureRequests() throws Exception {
    AdminClient admin = cluster.getAdminClient();
    for (String path :
        List.of(
            "/",
            "/v1/status",
            "/v1/traffic",
            "/metrics",
            "/v1/directory",
            "/v1/titles",
            "/v1/titles/t0",
            "/v1/titles/t0/location?address=127.0.0.1",
            "/v1/titles/t0/explanation?address=127.0.0.1")) {
      measureCalls(path, 100, 1, _ -> discardBody(admin.sendRequest(path, _ -> {}).body()));
    }
    var account = new HttpAccountClient(delivery.getAccountUri());
    Credential credential = account.fetchCredential(null).credential();
    measureCalls("account: credential", 30_000, 16, _ -> account.fetchCredential(null));
    measureCalls(
        "account: descriptor of one title",
        20_000,
        16,
        _ -> account.fetchDescriptor("t0", credential));
    measureCalls(
        "account: descriptor of any title",
        10_000,
        16,
        i -> account.fetchDescriptor("t" + i * 7_919 % titleCount, credential));
  }

  private void measureCommands() throws Exception {
    Path file = Files.write(cluster.getDirectory().resolve("small"), new byte[2_000_000]);
    String content = "--content-directory=" + delivery.getContentDirectory();
    for (String line :
        List.of("--version", "status", "title list", "explain t0 127.0.0.1", "policy show")) {
      measureCalls("sowatch " + line, 5, 1, _ -> runCommand(line.split(" ")));
    }
    measureCalls(
        "sowatch publish, 2 MB",
        5,
        1,
        i -> runCommand("publish", file.toString(), "--name=small" + i, content));
    // The first run waits for the server to report the title, and saves its classes on exit.
    Process first = startWatching(-1);
    first.destroy();
    first.waitFor();
    measureCalls("sowatch watch, to the first byte", 5, 1, i -> startWatching(i).destroyForcibly());
  }

  /** Returns once the first byte has arrived. */
  private Process startWatching(int index) throws IOException {
    Path state = cluster.getDirectory().resolve("watch-" + index);
    Process watch = startCommand("watch", "small0", "--state-directory=" + state);
    resources.<AutoCloseable>push(watch::destroyForcibly);
    try (InputStream body = URI.create(watch.inputReader().readLine()).toURL().openStream()) {
      if (body.read() != 0) {
        throw new IOException("the first byte is not 0");
      }
    }
    return watch;
  }

  private void measureRestart() throws Exception {
    cluster.getTrackers().forEach(LocalTracker::kill);
    measureCalls(
        "restart all trackers",
        1,
        1,
        _ -> {
          for (LocalTracker tracker : cluster.getTrackers()) {
            tracker.start();
          }
          cluster.waitForStatus(status -> status.isReady());
        });
  }

  private void runCommand(String... arguments) throws Exception {
    Process process = startCommand(arguments);
    discardBody(process.getInputStream());
    if (process.waitFor() != 0) {
      throw new IOException(arguments[0] + " exited with " + process.exitValue());
    }
  }

  private Process startCommand(String... arguments) throws IOException {
    var builder = new ProcessBuilder("bin/sowatch").redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.command().addAll(List.of(arguments));
    builder.environment().put("SOWATCH_TRACKERS", cluster.getTracker(1).getAdminUrl().toString());
    builder.environment().put("SOWATCH_CREDENTIAL_FILE", cluster.getCredentialFile().toString());
    builder.environment().put("SOWATCH_ACCOUNT", delivery.getAccountUri().toString());
    return builder.start();
  }

  private static void discardBody(InputStream body) throws IOException {
    try (body) {
      body.transferTo(OutputStream.nullOutputStream());
    }
  }

  private void measureCalls(String label, int callCount, int clientCount, Call call)
      throws Exception {
    long[] latenciesNs = new long[callCount];
    AtomicInteger nextIndex = new AtomicInteger();
    Callable<Void> client =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < callCount; ) {
            long callStartNs = System.nanoTime();
            call.runCall(index);
            latenciesNs[index] = System.nanoTime() - callStartNs;
          }
          return null;
        };
    Duration startCpuTime = sumTrackerCpuTime();
    long startNs = System.nanoTime();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(clientCount, client))) {
        result.get();
      }
    }
    double elapsedNs = System.nanoTime() - startNs;
    Arrays.sort(latenciesNs);
    System.out.printf(
        "%-44s %7d %9.1f %9.1f %9.0f %6.1f cores%n",
        label,
        callCount,
        latenciesNs[callCount / 2] / 1e6,
        latenciesNs[callCount * 99 / 100] / 1e6,
        callCount * 1e9 / elapsedNs,
        sumTrackerCpuTime().minus(startCpuTime).toNanos() / elapsedNs);
  }

  private Duration sumTrackerCpuTime() {
    return cluster == null
        ? Duration.ZERO
        : cluster.getTrackers().stream()
            .map(LocalTracker::getCpuTime)
            .reduce(Duration.ZERO, Duration::plus);
  }
}
