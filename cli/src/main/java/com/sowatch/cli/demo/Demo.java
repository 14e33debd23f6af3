package com.sowatch.cli.demo;

import com.sowatch.admin.AdminClient;
import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Title;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.admin.TitleRoutes;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.http.HttpRequest;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The demonstration's script. Trackers, servers and the account service are processes of their own;
 * the viewers are SDK instances in this one, each with its own address, sockets and cache.
 */
final class Demo {
  static final String TITLE_NAME = "demo";
  private static final int TITLE_BYTES = 19_500_000;
  private static final int BITS_PER_SECOND = 5_000_000;
  private static final int VIEWER_COUNT = 12;
  private static final int JOIN_INTERVAL_MS = 2_500;

  /** The first viewer's lead. A piece is listed only after its holder's next heartbeat. */
  private static final int LEAD_MS = 10_000;

  private static final int PROGRESS_INTERVAL_MS = 4_000;
  private static final int TIMEOUT_MS = 90_000;

  /** By viewer. Each ISP has an open one, for those that can use no other. */
  private static final List<RouterKind> ROUTER_KINDS =
      List.of(
          RouterKind.INDEPENDENT_MAPPING,
          RouterKind.INDEPENDENT_MAPPING,
          RouterKind.OPEN,
          RouterKind.OPEN,
          RouterKind.OPEN,
          RouterKind.ACCEPTING_INPUT,
          RouterKind.DEPENDENT_MAPPING,
          RouterKind.UDP_BLOCKED,
          RouterKind.INDEPENDENT_MAPPING,
          RouterKind.INDEPENDENT_MAPPING,
          RouterKind.INDEPENDENT_MAPPING,
          RouterKind.INDEPENDENT_MAPPING);

  private final Path directory;
  private final CloseStack resources;
  private final @Nullable HomeNetworks homes;
  private final Consumer<String> progress;
  private final DemoRecorder recorder;
  private final byte[] content = new byte[TITLE_BYTES];
  private long nextProgressMs;

  /** Without {@code homes}, every viewer is open. */
  Demo(
      Path directory,
      CloseStack resources,
      @Nullable HomeNetworks homes,
      Consumer<String> progress) {
    this.homes = homes;
    this.directory = directory;
    this.resources = resources;
    this.progress = progress;
    recorder = new DemoRecorder(progress);
    new SplittableRandom().nextBytes(content);
  }

  DemoReport runDemo() throws IOException, InterruptedException {
    progress.accept("Starting 3 trackers");
    LocalCluster cluster =
        resources.push(LocalCluster.start(new LocalCluster.Settings(directory, 3, 2)));
    AdminClient admin = cluster.getAdminClient();
    progress.accept("Pushing a map of 3 ISPs; starting 2 servers and the account service");
    new MapClient(admin)
        .pushMaps(
            loadMap("network-map.json"),
            loadMap("cost-map.json"),
            null,
            MapClient.ChangeOptions.NONE);
    List<InetAddress> serverAddresses =
        DemoLocation.SERVER_LOCATIONS.stream().map(location -> location.getAddress(1)).toList();
    LocalDelivery delivery =
        LocalDelivery.start(cluster, serverAddresses, VIEWER_COUNT + RelayDemo.VIEWER_COUNT);
    Path file = Files.write(directory.resolve(TITLE_NAME), content);
    Title title =
        Publisher.publishFile(
                admin,
                file,
                delivery.getContentDirectory(),
                TITLE_NAME,
                Title.DEFAULT_PIECE_BYTES,
                BITS_PER_SECOND)
            .title();
    progress.accept(
        "Published a title of " + title.getPieceCount() + " pieces of 2 MB at 5 Mbit/s");

    IoThreads threads = resources.push(new IoThreads(2, 4));
    AccountClient account = new HttpAccountClient(delivery.getAccountUri());
    startCorruptPeer(
        CorruptPeer.createBuilder(account, directory.resolve("corrupt-peer"), title, content)
            .setThreads(threads),
        admin);
    AccountClient victimAccount =
        CorruptPeer.createVictimAccount(account, cluster.getKeyRing().deriveAccessKeys());
    RelayDemo relayDemo =
        homes == null ? null : new RelayDemo(directory, resources, homes, account, threads);
    if (relayDemo != null) {
      relayDemo.startPeers(admin, delivery.getContentDirectory());
    }
    OpenTitle relayedTitle = null;
    List<OpenTitle> openTitles = new ArrayList<>();
    for (int index = 0; index < VIEWER_COUNT; index++) {
      if (index == VIEWER_COUNT * 2 / 3) {
        progress.accept(killLeader(cluster));
      }
      if (index == 2 && relayDemo != null) {
        relayedTitle = relayDemo.startViewer(recorder.addRelayedViewer());
      }
      openTitles.add(startViewer(index == 0 ? victimAccount : account, threads, index));
      long nextJoinMs = MonotonicClock.readMs() + (index == 0 ? LEAD_MS : JOIN_INTERVAL_MS);
      showProgressUntil(_ -> MonotonicClock.readMs() >= nextJoinMs);
    }
    showProgressUntil(report -> report.pieceCount() == VIEWER_COUNT * title.getPieceCount());
    progress.accept("Comparing each viewer's copy with the published file; stopping");
    if (relayDemo != null && relayedTitle != null) {
      relayDemo.checkCopy(relayedTitle);
    }
    int intactCount = 0;
    for (OpenTitle openTitle : openTitles) {
      try (InputStream copy = Channels.newInputStream(openTitle.openChannel())) {
        intactCount += Arrays.equals(copy.readAllBytes(), content) ? 1 : 0;
      }
    }
    return recorder.buildReport(intactCount);
  }

  private static Document loadMap(String resourceName) throws IOException {
    try (InputStream resource =
        Objects.requireNonNull(Demo.class.getResourceAsStream(resourceName))) {
      return new Document(HttpRequest.BodyPublishers.ofByteArray(resource.readAllBytes()), false);
    }
  }

  /**
   * Returns once the trackers rank the peer, so that the first viewer is certain to be sent there.
   */
  private void startCorruptPeer(ViewerBuilder builder, AdminClient admin)
      throws IOException, InterruptedException {
    InetAddress address = DemoLocation.locateViewer(0).getAddress(200);
    Viewer peer = resources.push(builder.setLocalAddress(address).start());
    peer.openTitle(TITLE_NAME);
    long deadlineMs = MonotonicClock.readMs() + TIMEOUT_MS;
    while (explainRanking(admin).ranking().candidates().stream()
        .noneMatch(candidate -> candidate.sourceId() == peer.getPeerId())) {
      checkDeadline(deadlineMs, "the corrupt peer was not listed");
      Thread.sleep(100);
    }
    progress.accept(
        "A corrupt peer at " + address.getHostAddress() + " claims to hold every piece");
  }

  private OpenTitle startViewer(AccountClient account, IoThreads threads, int index)
      throws IOException, InterruptedException {
    DemoLocation location = DemoLocation.locateViewer(index);
    InetAddress address = location.getAddress(index + 1);
    RouterKind kind = ROUTER_KINDS.get(index);
    boolean hasRouter = false;
    if (homes != null && kind != RouterKind.OPEN) {
      address = homes.addRouter(kind, location.getRouterAddress(index + 1)).getPrivateAddress(0);
      hasRouter = true;
    }
    Viewer viewer =
        Viewer.createBuilder(account, directory.resolve("viewer-" + (index + 1)))
            .setLocalAddress(address)
            .setThreads(threads)
            .setListener(recorder.addViewer(index, hasRouter))
            .start();
    OpenTitle title = resources.push(viewer).openTitle(TITLE_NAME);
    title.playByClock(0);
    return title;
  }

  /** Returns a line for the progress output. */
  static String killLeader(LocalCluster cluster) throws IOException {
    int leaderId = explainRanking(cluster.getAdminClient()).leaderId();
    cluster.getTracker(leaderId).kill();
    return "Killed tracker " + leaderId + ", the leader of the title's shard, with SIGKILL";
  }

  private static TitleRoutes.ShardExplanation explainRanking(AdminClient admin) throws IOException {
    String address = DemoLocation.locateViewer(0).getAddress(1).getHostAddress();
    return admin.getJson(
        "/v1/titles/" + TITLE_NAME + "/explanation?address=" + address,
        TitleRoutes.ShardExplanation.class);
  }

  private void showProgressUntil(Predicate<DemoReport> isDone)
      throws IOException, InterruptedException {
    long deadlineMs = MonotonicClock.readMs() + TIMEOUT_MS;
    while (!isDone.test(recorder.buildReport(0))) {
      Thread.sleep(50);
      DemoReport report = recorder.buildReport(0);
      checkDeadline(deadlineMs, "the viewers did not finish");
      if (MonotonicClock.readMs() >= nextProgressMs && report.pieceCount() > 0) {
        nextProgressMs = MonotonicClock.readMs() + PROGRESS_INTERVAL_MS;
        progress.accept(
            "Viewers: %2d   pieces: %3d   late: %d   bytes from peers: %d%%"
                .formatted(
                    report.viewerCount(),
                    report.pieceCount(),
                    report.latePieceCount(),
                    Math.round(100 * report.computePeerShare())));
      }
    }
  }

  private static void checkDeadline(long deadlineMs, String failure) throws IOException {
    if (MonotonicClock.readMs() > deadlineMs) {
      throw new IOException(failure + " within " + TIMEOUT_MS / 1_000 + " s");
    }
  }
}
