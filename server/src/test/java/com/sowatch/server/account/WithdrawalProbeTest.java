package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.server.MockTracker;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.TitleStatus;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.tls.SourceIdentity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes real piece servers, and one server that never answers. */
class WithdrawalProbeTest {
  private final CloseStack resources = new CloseStack();
  private final AtomicLong clockMs = new AtomicLong();
  private final Set<Integer> probedIds = ConcurrentHashMap.newKeySet();
  private volatile TitleRecord.State state = TitleRecord.State.AVAILABLE;
  private volatile int failingTitleId = -1;
  private volatile Duration answerDelay = Duration.ZERO;
  private List<ServerAddress> servers;
  private final CloseStack secondServer = new CloseStack();
  private final KeyRing keyRing = KeyRing.generate();
  private final AccessKeys keys = keyRing.deriveAccessKeys();
  private final Instant expiry = Instant.now().plusSeconds(600);
  private final SourceIdentity identity = SourceIdentity.derive(new byte[32]);
  private volatile long version = 1;
  private Path directory;
  private IoThreads threads;
  private WithdrawalProbe probe;

  @BeforeEach
  void startServers(@TempDir Path directory) throws Exception {
    this.directory = directory;
    threads = resources.push(new IoThreads(1, 1));
    ServerAddress live =
        startServer(
            resources,
            1,
            titleId -> {
              if (titleId == failingTitleId) {
                throw new IllegalStateException("this makes the server close the connection");
              }
              probedIds.add(titleId);
              Uninterruptibles.sleepUninterruptibly(answerDelay);
              return createStatus(state, OptionalLong.of(version), 0);
            });
    resources.push(secondServer);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int silentPort = resources.push(new ServerSocket(0, 100, loopback)).getLocalPort();
    servers =
        List.of(
            live,
            new ServerAddress(
                2, Endpoint.fromAddress(loopback, silentPort), identity.getFingerprint()));
    // A JVM's first TLS handshake could exceed a probe's timeout on a busy machine.
    try (var client = new DirectClient(MockTracker.TIMEOUT)) {
      var request = DirectClient.createRequest(servers.getFirst(), "/", "").build();
      client.sendRequest(servers.getFirst(), request, BodyHandlers.discarding()).get();
    }
    probe =
        resources.push(
            new WithdrawalProbe(
                entry -> keys.issuePass(0, entry.title().id(), expiry), clockMs::get));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void followsTheServerThatKnowsThroughAnUndoAndADeletion() {
    for (String name : List.of("WITHDRAWN", "AVAILABLE", "DELETED")) {
      state = TitleRecord.State.valueOf(name);
      version += 2;
      await()
          .atMost(MockTracker.TIMEOUT)
          .until(() -> {
            clockMs.addAndGet(5_000);
            return probe.findState(createLocation(0)) == state;
          });
    }
  }

  @Test
  void silentServerDoesNotKeepOtherTitlesFromBeingProbed() {
    try (var viewers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int titleId = 0; titleId < 24; titleId++) {
        TitleLocation location = createLocation(titleId);
        var _ = viewers.submit(() -> probe.findState(location));
      }
    }

    await().atMost(MockTracker.TIMEOUT).until(() -> probedIds.size() > 16);
  }

  @Test
  void failedServersDoNotDisplaceTheOneThatKnows() {
    ServerAddress live = servers.getFirst();
    // The handshake fails, because these have another fingerprint.
    KeyFingerprint otherKey = SourceIdentity.generate().getFingerprint();
    servers =
        LongStream.rangeClosed(2, 25)
            .mapToObj(id -> new ServerAddress(id, live.endpoint(), otherKey))
            .collect(Collectors.toCollection(ArrayList::new));
    await()
        .atMost(MockTracker.TIMEOUT)
        .until(() -> {
          probe.findState(createLocation(0));
          return clockMs.addAndGet(5_000) > 200_000;
        });
    servers.add(live);
    state = TitleRecord.State.WITHDRAWN;

    for (int titleId = 1; titleId <= 5; titleId++) {
      TitleLocation location = createLocation(titleId);
      clockMs.addAndGet(10_000);
      await().atMost(Duration.ofSeconds(10)).until(() -> probe.findState(location) == state);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneProbeFindsTheServerThatKnowsAmongMany(boolean isNamed) {
    ServerAddress live = servers.getFirst();
    KeyFingerprint otherKey = SourceIdentity.generate().getFingerprint();
    List<ServerAddress> failing =
        LongStream.rangeClosed(2, 20)
            .mapToObj(id -> new ServerAddress(id, live.endpoint(), otherKey))
            .toList();
    servers = new ArrayList<>(failing);
    servers.add(live);
    state = TitleRecord.State.WITHDRAWN;
    List<ServerAddress> namedServers = isNamed ? servers : failing.subList(0, 1);

    // The clock stands still, so no second probe starts.
    await()
        .atMost(Duration.ofSeconds(10))
        .until(() -> probe.findState(createLocation(0), namedServers) == state);
  }

  @Test
  void namedServerIsRetriedBesideRetiredOnesAfterAFailure() throws InterruptedException {
    ServerAddress live = servers.getFirst();
    KeyFingerprint otherKey = SourceIdentity.generate().getFingerprint();
    servers =
        LongStream.rangeClosed(2, 31)
            .mapToObj(id -> new ServerAddress(id, live.endpoint(), otherKey))
            .collect(Collectors.toCollection(ArrayList::new));
    servers.add(live);

    for (int round = 0; round < 3; round++) {
      TitleLocation failing = createLocation(2 * round);
      TitleLocation withdrawn = createLocation(2 * round + 1);
      failingTitleId = 2 * round;
      var _ = probe.findState(failing, List.of(live));
      state = TitleRecord.State.WITHDRAWN;
      clockMs.addAndGet(10_000);

      await()
          .atMost(Duration.ofSeconds(10))
          .until(() -> probe.findState(withdrawn, List.of(live)) == state);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5, 6, AVAILABLE",
    // The survivor has missed the withdrawal.
    "5, 4, WITHDRAWN",
    "5, 5, WITHDRAWN",
    // The withdrawal is from a diverged history.
    ", 6, WITHDRAWN"
  })
  void undoCountsAfterTheServerThatKnewTheWithdrawalHasDied(
      Long withdrawnVersion, long survivorVersion, TitleRecord.State expected) throws Exception {
    ServerAddress survivor = servers.getFirst();
    OptionalLong refusalVersion =
        withdrawnVersion == null ? OptionalLong.empty() : OptionalLong.of(withdrawnVersion);
    ServerAddress second =
        startServer(
            secondServer, 3, _ -> createStatus(TitleRecord.State.WITHDRAWN, refusalVersion, 0));
    servers = List.of(second);
    waitUntilWithdrawn(servers);
    secondServer.close();
    version = survivorVersion;
    servers = List.of(second, survivor);

    for (int round = 0; round < 5; round++) {
      clockMs.addAndGet(5_000);
      var _ = probe.findState(createLocation(0));
    }

    assertThat(probedIds).contains(0);
    assertThat(probe.findState(createLocation(0))).isEqualTo(expected);
  }

  @Test
  void staleNamedServerDoesNotHideAnOmittedOneThatKnows() throws Exception {
    ServerAddress stale = servers.getFirst();
    servers =
        List.of(
            stale,
            startServer(
                resources,
                3,
                _ -> createStatus(TitleRecord.State.WITHDRAWN, OptionalLong.of(2), 0)));

    waitUntilWithdrawn(List.of(stale));
  }

  @Test
  void serverThatReachesTheTrackersIsAskedAboutEveryTitle() throws Exception {
    ServerAddress current = servers.getFirst();
    ServerAddress stale =
        startServer(
            resources,
            2,
            _ -> createStatus(TitleRecord.State.AVAILABLE, OptionalLong.of(0), 1_000_000));
    servers =
        LongStream.rangeClosed(2, 200)
            .mapToObj(id -> new ServerAddress(id, stale.endpoint(), stale.keyFingerprint()))
            .collect(Collectors.toCollection(ArrayList::new));
    servers.add(current);
    state = TitleRecord.State.WITHDRAWN;
    waitUntilWithdrawn(List.of(current));

    for (int titleId = 1; titleId <= 10; titleId++) {
      TitleLocation location = createLocation(titleId);
      clockMs.addAndGet(10_000);
      await().atMost(Duration.ofSeconds(10)).until(() -> probe.findState(location) == state);
    }
  }

  @Test
  void firstRequestWaitsForASlowAnswer() throws InterruptedException {
    state = TitleRecord.State.WITHDRAWN;
    answerDelay = Duration.ofMillis(550);

    assertThat(probe.findState(createLocation(0))).isEqualTo(state);
  }

  private void waitUntilWithdrawn(List<ServerAddress> namedServers) {
    await()
        .atMost(MockTracker.TIMEOUT)
        .until(() -> {
          clockMs.addAndGet(5_000);
          return probe.findState(createLocation(0), namedServers) == TitleRecord.State.WITHDRAWN;
        });
  }

  private ServerAddress startServer(
      CloseStack owner, long serverId, IntFunction<TitleStatus> statusReader) throws Exception {
    var admission =
        new UploadAdmission(
            1, 100, keyRing.issueCredential(Role.SERVER, serverId, expiry, null).sessionKey());
    admission.setAccessKeys(keys);
    admission.setStatusReader(statusReader);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var listener = owner.push(new TcpListener(threads.getEventLoops(), address));
    var store = new ContentDirectory(directory, Runnable::run);
    owner
        .push(new PieceServer(100, store, admission, Runnable::run, SourceInterceptor.NONE))
        .serveTcp(listener, identity.createServerContext());
    return new ServerAddress(
        serverId, Endpoint.fromSocketAddress(listener.getAddress()), identity.getFingerprint());
  }

  private static TitleStatus createStatus(
      TitleRecord.State state, OptionalLong version, long ageSeconds) {
    return new TitleStatus(
        state == TitleRecord.State.AVAILABLE,
        state == TitleRecord.State.DELETED,
        version,
        OptionalLong.of(ageSeconds));
  }

  private TitleLocation createLocation(int titleId) {
    return new TitleLocation(
        new CatalogueEntry("film", new Title(titleId, 5, 5, 1_000), "0".repeat(64)),
        new TrackerDirectory(1, List.of(List.of(servers.getFirst().endpoint()))),
        servers,
        0);
  }
}
