package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.server.MockTracker;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.MonotonicClock;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the cache answers once the trackers are down, stale or empty. */
@Execution(ExecutionMode.CONCURRENT)
class LocationOutageTest {
  private final CloseStack resources = new CloseStack();
  private MockTracker tracker;
  private CatalogueFollower catalogue;
  private LocationCache cache;

  @BeforeEach
  void startCache() throws Exception {
    tracker = resources.push(new MockTracker());
    tracker.addTitle(0, "film");
    catalogue = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    catalogue.startPolling(MockTracker.TIMEOUT);
    cache = resources.push(new LocationCache(tracker.client, catalogue, MonotonicClock::readMs));
    locateTitle("film", null);
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({"AVAILABLE, 1", "DELETED, 0"})
  void newTitleOfANameIsLocatedWithoutARequest(TitleRecord.State state, long deletionSecond)
      throws Exception {
    tracker.changeTitle(0, state, deletionSecond);
    tracker.addTitle(1, "film");
    catalogue.requestPoll(MockTracker.TIMEOUT);
    await().atMost(MockTracker.TIMEOUT).until(() -> cache.isCached(new TitleSelector("film", 1)));
    tracker.isDown = true;

    assertThat(locateTitle("film", null).entry().title().id()).isOne();
  }

  @Test
  void replacedTitleIsLocatedByIdDuringAnOutage() throws Exception {
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);
    tracker.addTitle(1, "film");
    locateTitle("film", null);
    tracker.isDown = true;

    assertThat(locateTitle("film", 0).entry().title().id()).isZero();
  }

  @Test
  void replacedTitleWithAHigherIdDoesNotTakeTheName() throws Exception {
    tracker.records.put(
        1,
        new TitleRecord(
            new CatalogueEntry("film", new Title(1, 5, 5, 1_000), "1".repeat(64)),
            TitleRecord.State.AVAILABLE,
            1,
            1));
    catalogue.requestPoll(MockTracker.TIMEOUT);
    locateTitle("film", 1);

    assertThat(locateTitle("film", null).entry().title().id()).isZero();
  }

  @Test
  void replacedTitleWithAHigherIdDoesNotTakeTheNameAfterTheNextReplacement() throws Exception {
    replacedTitleWithAHigherIdDoesNotTakeTheName();
    tracker.unreportedIds.add(2);
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);
    tracker.addTitle(2, "film");
    catalogue.requestPoll(MockTracker.TIMEOUT);
    tracker.isDown = true;

    assertThat(locateTitle("film", null).entry().title().id()).isZero();
  }

  @Test
  void nameKeepsADivergedSuccessorUntilItIsDiscarded() throws Exception {
    TitleRecord first = tracker.records.get(0);
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);
    tracker.addTitle(1, "film");
    tracker.servedId = 1;
    catalogue.requestPoll(MockTracker.TIMEOUT);
    locateTitle("film", null);
    tracker.servedId = null;
    tracker.replaceHistory(first);
    catalogue.requestPoll(MockTracker.TIMEOUT);
    assertThat(locateTitle("film", null).entry().title().id()).isOne();

    // Nothing is cached after a restart without the stored locations.
    try (var restarted = new LocationCache(tracker.client, catalogue, MonotonicClock::readMs)) {
      TitleLocation location =
          restarted.locateTitle(new TitleSelector("film", null), InetAddress.getLoopbackAddress());
      assertThat(location.entry().title().id()).isOne();
    }

    tracker.discardRecords();
    catalogue.requestPoll(MockTracker.TIMEOUT);
    tracker.isDown = true;
    assertThat(locateTitle("film", null).entry().title().id()).isZero();
  }

  @Test
  void divergedSuccessorThatNoServerHasHadDoesNotTakeTheName() throws Exception {
    TitleRecord first = tracker.records.get(0);
    tracker.unreportedIds.add(1);
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);
    tracker.addTitle(1, "film");
    catalogue.requestPoll(MockTracker.TIMEOUT);
    tracker.replaceHistory(first);
    catalogue.requestPoll(MockTracker.TIMEOUT);

    assertThat(locateTitle("film", null).entry().title().id()).isZero();
    tracker.isDown = true;
    assertThat(locateTitle("film", null).entry().title().id()).isZero();
  }

  @Test
  void divergedTitleWhoseIdWasReusedKeepsItsServers() throws Exception {
    tracker.replaceHistory();
    tracker.addTitle(0, "episode");
    catalogue.requestPoll(MockTracker.TIMEOUT);

    assertThat(locateTitle("episode", null).entry().name()).isEqualTo("episode");
    assertThat(locateTitle("film", null).entry().name()).isEqualTo("film");
    assertThat(locateTitle("film", 0).servers()).hasSize(1);
  }

  @Test
  void emptyTrackerEvictsNothing() throws Exception {
    tracker.isCurrent = false;
    tracker.replaceHistory();

    assertThat(locateTitle("film", null).servers()).hasSize(1);
  }

  @Test
  void trackerThatMissedAnUndoWithdrawsNothing() throws Exception {
    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
    TitleRecord withdrawn = tracker.records.get(0);
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 0);
    catalogue.requestPoll(MockTracker.TIMEOUT);
    locateTitle("film", null);
    tracker.isCurrent = false;
    tracker.replaceHistory(withdrawn);

    assertThat(locateTitle("film", 0).servers()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void unreportedServersReturnAfterAnUndo(boolean isWithdrawalSeen) throws Exception {
    var nowMs = new AtomicLong();
    cache = resources.push(new LocationCache(tracker.client, catalogue, nowMs::get));
    var film = new TitleSelector("film", null);
    locateTitle("film", null);
    tracker.unreportedIds.add(0);
    if (isWithdrawalSeen) {
      tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
      assertThatThrownBy(() -> cache.fetchLocation(film, InetAddress.getLoopbackAddress()))
          .hasMessageContaining("withdrawn");
    }
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 0);

    await()
        .atMost(MockTracker.TIMEOUT)
        .until(() -> {
          cache.fetchLocation(film, InetAddress.getLoopbackAddress());
          return !cache.isCached(film);
        });
    await()
        .atMost(MockTracker.TIMEOUT)
        .until(() -> {
          nowMs.addAndGet(7_000);
          cache.fetchLocation(film, InetAddress.getLoopbackAddress());
          return cache.isCached(film);
        });

    assertThat(locateTitle("film", null).servers()).hasSize(1);
  }

  @Test
  void deletedNameIsUnknownAtOnce() {
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);

    assertThatThrownBy(() -> locateTitle("film", null))
        .hasMessageContaining("not in the catalogue");
  }

  @Test
  void staleTrackerDoesNotTakeANameBack() throws Exception {
    tracker.addTitle(1, "film");
    locateTitle("film", null);
    tracker.isCurrent = false;
    tracker.replaceHistory(tracker.records.get(0));

    assertThat(locateTitle("film", null).entry().title().id()).isOne();
  }

  @Test
  void newAddressOfAServerAppliesToAllItsTitles() throws Exception {
    tracker.addTitle(1, "other");
    tracker.serverPort = 2;
    await().atMost(MockTracker.TIMEOUT).until(() -> cache.isCached(new TitleSelector("other", 1)));
    tracker.isDown = true;

    assertThat(locateTitle("film", null).servers().getFirst().endpoint().port()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "1, 1"})
  void omittedServerIsNamedOnlyDuringAnOutageAndOnAnUnusedEndpoint(int port, int expectedCount)
      throws Exception {
    var nowMs = new AtomicLong();
    // This catalogue is empty, so no background query races with those of the test.
    var empty = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    cache = resources.push(new LocationCache(tracker.client, empty, nowMs::get));
    locateTitle("film", null);
    tracker.serverId = 2;
    tracker.serverPort = port;
    cache.fetchLocation(new TitleSelector("film", null), InetAddress.getLoopbackAddress());
    for (int i = 0; i < 50; i++) {
      assertThat(locateTitle("film", null).servers()).hasSize(1);
    }

    tracker.isDown = true;
    nowMs.addAndGet(2_000);

    assertThat(locateTitle("film", null).servers())
        .extracting(ServerAddress::serverId)
        .containsExactlyElementsOf(List.of(2L, 1L).subList(0, expectedCount));
    assertThat(cache.removeOmittedServers(locateTitle("film", null)).servers()).hasSize(1);
  }

  @Test
  void omittedServerStaysOmittedAcrossARestart(@TempDir Path directory) throws Exception {
    var nowMs = new AtomicLong();
    var empty = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    Path file = directory.resolve("locations");
    try (var previous = new LocationCache(tracker.client, empty, nowMs::get, file)) {
      for (int serverId : List.of(1, 2)) {
        tracker.serverId = serverId;
        tracker.serverPort = serverId;
        previous.fetchLocation(new TitleSelector("film", null), InetAddress.getLoopbackAddress());
      }
    }
    tracker.isDown = true;

    try (var restarted = new LocationCache(tracker.client, empty, nowMs::get, file)) {
      cache = restarted;
      nowMs.addAndGet(2_000);
      TitleLocation location = locateTitle("film", null);

      assertThat(location.servers()).extracting(ServerAddress::serverId).containsExactly(2L, 1L);
      assertThat(cache.removeOmittedServers(location).servers()).hasSize(1);
    }
  }

  @Test
  void storedLocationKeepsServersOfBothFamilies(@TempDir Path directory) throws Exception {
    TitleLocation film = locateTitle("film", null);
    List<ServerAddress> servers =
        IntStream.rangeClosed(1, 100)
            .mapToObj(id ->
                new ServerAddress(id, Endpoint.parse((id < 100 ? "127.0.0.1:" : "[::1]:") + id)))
            .toList();
    var file = new LocationFile(directory.resolve("locations"));

    file.writeLocations(
        film.directory(), Stream.of(new TitleLocation(film.entry(), film.directory(), servers, 0)));

    assertThat(file.readLocations(catalogue).getFirst().servers()).contains(servers.getLast());
  }

  @Test
  void closeEndsWhileAWriteIsBlocked(@TempDir Path directory) throws Exception {
    // Opening a named pipe blocks until it has a reader.
    Path pipe = directory.resolve("locations.tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var stored =
        new LocationCache(
            tracker.client, catalogue, MonotonicClock::readMs, directory.resolve("locations"));
    stored.locateTitle(new TitleSelector("film", null), InetAddress.getLoopbackAddress());

    boolean hasEnded =
        Thread.ofPlatform().daemon().start(stored::close).join(Duration.ofSeconds(20));

    Files.delete(pipe);
    assertThat(hasEnded).isTrue();
  }

  private TitleLocation locateTitle(String name, Integer titleId) throws Exception {
    return cache.locateTitle(new TitleSelector(name, titleId), InetAddress.getLoopbackAddress());
  }
}
