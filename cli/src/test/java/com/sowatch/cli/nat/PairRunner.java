package com.sowatch.cli.nat;

import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerListener;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.HomeRouter;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.tracker.admin.TitleRoutes;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The process of {@link RouterPairTest}. Each pair has its own title, and so its own swarm, and its
 * own ISP, so that no other pair relays for it.
 */
final class PairRunner {
  /** A pair that can connect plays until the peer has supplied this many pieces. */
  static final int PEER_PIECE_COUNT = 3;

  /** Any other pair plays until servers have supplied this many. */
  static final int SERVER_PIECE_COUNT = 16;

  private static final int PIECE_BYTES = 20_000;
  private static final int PIECE_COUNT = 100;
  private static final int BITS_PER_SECOND = 8 * PIECE_BYTES;
  private static final Duration TIMEOUT = Duration.ofSeconds(PIECE_COUNT);

  /** The transfers of one viewer. */
  record Result(
      Pair pair,
      long peerTransferCount,
      long peerPieceCount,
      long peerPieceCountAfterChange,
      long serverPieceCount,
      long rejectedCount,
      long relayedPieceCount,
      long latePieceCount) {}

  /** A host's local address, and its router unless it is open. */
  private record Home(InetAddress address, @Nullable HomeRouter router) {}

  private final Path directory;
  private final HomeNetworks homes;
  private final LocalCluster cluster;
  private final LocalDelivery delivery;
  private final IoThreads threads;

  private PairRunner(Path directory, CloseStack resources) throws Exception {
    this.directory = directory;
    homes = resources.push(HomeNetworks.createInternet());
    cluster = resources.push(LocalCluster.start(new LocalCluster.Settings(directory, 1, 1)));
    delivery = LocalDelivery.start(cluster, List.of(InetAddress.ofLiteral("127.100.0.1")), 200);
    threads = resources.push(new IoThreads(2, 4));
  }

  public static void main(String[] arguments) throws Exception {
    try (var resources = new CloseStack();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var runner = new PairRunner(Path.of(arguments[0]), resources);
      List<Future<Result>> futures = new ArrayList<>();
      Pair[] pairs = Json.MAPPER.readValue(arguments[1], Pair[].class);
      runner.pushMap(pairs.length);
      for (Pair pair : pairs) {
        int index = futures.size() + 1;
        runner.publishTitle(index);
        futures.add(executor.submit(() -> runner.runPair(pair, index)));
      }
      List<Result> results = new ArrayList<>();
      for (Future<Result> future : futures) {
        results.add(future.get());
      }
      Files.write(Path.of(arguments[2]), Json.toBytes(results));
    }
  }

  private Result runPair(Pair pair, int index) throws Exception {
    Home sourceHome = addHome(pair.source(), index, 1);
    Home viewerHome =
        pair.variant() == Pair.Variant.SHARED_ROUTER
            ? new Home(sourceHome.router().getPrivateAddress(1), sourceHome.router())
            : addHome(pair.viewer(), index, 2);
    List<ViewerListener.TransferReport> transfers = new CopyOnWriteArrayList<>();
    var listener =
        new ViewerListener() {
          @Override
          public void onTransferEnded(TransferReport transfer) {
            transfers.add(transfer);
          }
        };
    try (var relays = new CloseStack();
        Viewer source = createBuilder(sourceHome, "source-" + index).start();
        Viewer viewer =
            createBuilder(viewerHome, "viewer-" + index).setListener(listener).start()) {
      source.openTitle(getTitleName(index));
      if (pair.source() != RouterKind.UDP_BLOCKED) {
        await("ranking of the source of " + pair)
            .atMost(TIMEOUT)
            .until(() -> isRanked(source, pair.getSourceClass(), index));
      }
      IoThreads relayThreads =
          pair.variant().hasRelay() ? relays.push(new IoThreads(1, 1)) : threads;
      Viewer relay =
          pair.variant().hasRelay() ? relays.push(startRelay(index, 4, relayThreads)) : null;
      viewer.openTitle(getTitleName(index)).playByClock(0);
      waitUntil(() ->
          pair.canConnect()
              ? countPieces(transfers, false) >= PEER_PIECE_COUNT
              : countPieces(transfers, true) >= SERVER_PIECE_COUNT);
      long countAfterChange = 0;
      if (pair.hasFault()) {
        switch (pair.variant()) {
          case RELAY_LEAVES -> relay.close();
          case RELAY_STALLS -> relays.<AutoCloseable>push(blockEventLoop(relayThreads)::release);
          default -> restartRouter(pair.variant(), sourceHome.router(), viewerHome.router(), index);
        }
        if (relay != null) {
          relays.push(startRelay(index, 5, threads));
        }
        // One piece may have arrived before the change, and be reported after it.
        long countBeforeChange = countPieces(transfers, false) + 1;
        waitUntil(() -> countPieces(transfers, false) >= countBeforeChange + PEER_PIECE_COUNT);
        countAfterChange = countPieces(transfers, false) - countBeforeChange;
      }
      return summarizeTransfers(pair, List.copyOf(transfers), countAfterChange, viewer);
    }
  }

  private static Result summarizeTransfers(
      Pair pair,
      List<ViewerListener.TransferReport> transfers,
      long countAfterChange,
      Viewer viewer) {
    return new Result(
        pair,
        countTransfers(transfers, transfer -> !transfer.isServer()),
        countPieces(transfers, false),
        countAfterChange,
        countPieces(transfers, true),
        countTransfers(
            transfers, transfer -> transfer.outcome() == ViewerListener.Outcome.REJECTED),
        countTransfers(
            transfers,
            transfer ->
                transfer.isRelayed() && transfer.outcome() == ViewerListener.Outcome.VERIFIED),
        viewer.getStatistics().latePieceCount());
  }

  private void pushMap(int pairCount) throws IOException {
    Map<String, Object> pids = new HashMap<>();
    Map<String, Map<String, Integer>> costs = new HashMap<>();
    for (int index = 1; index <= pairCount; index++) {
      String prefix = ".1." + index + ".0/24";
      pids.put("isp" + index + ":homes", Map.of("ipv4", List.of("127" + prefix, "240" + prefix)));
    }
    for (String from : pids.keySet()) {
      costs.put(
          from,
          pids.keySet().stream()
              .collect(Collectors.toMap(to -> to, to -> to.equals(from) ? 1 : 50)));
    }
    var tag = Map.of("resource-id", "pairs", "tag", "1");
    var costType = Map.of("cost-mode", "numerical", "cost-metric", "routingcost");
    new MapClient(cluster.getAdminClient())
        .pushMaps(
            createDocument(Map.of("meta", Map.of("vtag", tag), "network-map", pids)),
            createDocument(
                Map.of(
                    "meta",
                    Map.of("dependent-vtags", List.of(tag), "cost-type", costType),
                    "cost-map",
                    costs)),
            null,
            MapClient.ChangeOptions.NONE);
  }

  private static Document createDocument(Object content) {
    return new Document(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(content)), false);
  }

  private Viewer startRelay(int index, int hostOctet, IoThreads relayThreads) throws Exception {
    Viewer relay =
        createBuilder(
                addHome(RouterKind.OPEN, index, hostOctet), "relay-" + index + "-" + hostOctet)
            .setThreads(relayThreads)
            .start();
    relay.openTitle(getTitleName(index));
    return relay;
  }

  /** Returns the semaphore that lets the event loop continue. */
  private static Semaphore blockEventLoop(IoThreads blocked) {
    var semaphore = new Semaphore(0);
    blocked.getEventLoops().execute(semaphore::acquireUninterruptibly);
    return semaphore;
  }

  private static void restartRouter(
      Pair.Variant variant, HomeRouter source, HomeRouter viewer, int index) throws Exception {
    switch (variant) {
      case NEW_SOURCE_PORT -> source.restart(source.getPublicAddress());
      case NEW_VIEWER_PORT -> viewer.restart(viewer.getPublicAddress());
      case NEW_SOURCE_ADDRESS -> source.restart(getAddress(240, index, 3));
      case NEW_VIEWER_ADDRESS -> viewer.restart(getAddress(240, index, 3));
      default -> throw new IllegalArgumentException("variant " + variant + " restarts no router");
    }
  }

  private Home addHome(RouterKind kind, int index, int hostOctet) throws Exception {
    if (kind == RouterKind.OPEN) {
      return new Home(getAddress(127, index, hostOctet), null);
    }
    HomeRouter router = homes.addRouter(kind, getAddress(240, index, hostOctet));
    return new Home(router.getPrivateAddress(0), router);
  }

  private ViewerBuilder createBuilder(Home home, String name) {
    HttpClient client =
        HttpClient.newBuilder().localAddress(home.address()).executor(Runnable::run).build();
    return Viewer.createBuilder(
            new HttpAccountClient(delivery.getAccountUri(), client), directory.resolve(name))
        .setLocalAddress(home.address())
        .setThreads(threads);
  }

  /** Also fills the cache of the title's source. */
  private void publishTitle(int index) throws IOException {
    byte[] content = new byte[PIECE_COUNT * PIECE_BYTES];
    new SplittableRandom(index).nextBytes(content);
    int titleId =
        Publisher.publishFile(
                cluster.getAdminClient(),
                Files.write(directory.resolve(getTitleName(index)), content),
                delivery.getContentDirectory(),
                getTitleName(index),
                PIECE_BYTES,
                BITS_PER_SECOND)
            .title()
            .id();
    List<byte[]> pieces = new ArrayList<>();
    ByteBuffer hashes = ByteBuffer.allocate(PIECE_COUNT * Manifest.HASH_BYTES);
    for (int offset = 0; offset < content.length; offset += PIECE_BYTES) {
      pieces.add(Arrays.copyOfRange(content, offset, offset + PIECE_BYTES));
      hashes.put(Manifest.hashBytes(ByteBuffer.wrap(pieces.getLast())));
    }
    try (StateDirectory state = StateDirectory.open(directory.resolve("source-" + index))) {
      var cache = new PieceCache(state.getCacheDirectory());
      cache.storeManifest(
          titleId, Manifest.fromHashes(content.length, PIECE_BYTES, hashes.array()));
      for (int piece = 0; piece < PIECE_COUNT; piece++) {
        cache.storePiece(new PieceCache.PieceId(titleId, piece), pieces.get(piece));
      }
    }
  }

  private boolean isRanked(Viewer source, Reachability expectedClass, int index)
      throws IOException {
    return cluster
        .getAdminClient()
        .getJson(
            "/v1/titles/"
                + getTitleName(index)
                + "/explanation?address=127.0.0.1&reachability=open",
            TitleRoutes.ShardExplanation.class)
        .ranking()
        .candidates()
        .stream()
        .anyMatch(candidate ->
            candidate.sourceId() == source.getPeerId()
                && candidate.reachability() == expectedClass);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    try {
      await().atMost(TIMEOUT).until(condition);
    } catch (ConditionTimeoutException _) {
      // The pair's result shows what is missing, and the other pairs are still judged.
    }
  }

  private static long countPieces(List<ViewerListener.TransferReport> transfers, boolean isServer) {
    return countTransfers(
        transfers,
        transfer ->
            transfer.isServer() == isServer
                && transfer.outcome() == ViewerListener.Outcome.VERIFIED);
  }

  private static long countTransfers(
      List<ViewerListener.TransferReport> transfers,
      Predicate<ViewerListener.TransferReport> filter) {
    return transfers.stream().filter(filter).count();
  }

  private static String getTitleName(int index) {
    return "title-" + index;
  }

  private static InetAddress getAddress(int firstOctet, int index, int hostOctet) {
    return InetAddress.ofLiteral(firstOctet + ".1." + index + "." + hostOctet);
  }
}
