package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.MockTracker;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.source.runtime.CloseStack;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The origins and servers that the cache names for a title with origins. */
@Execution(ExecutionMode.CONCURRENT)
class OriginLocationTest {
  private static final TitleSelector FILM = new TitleSelector("film", null);
  private static final TitleOrigins FIRST = createOrigins("https://first.example/film");
  private static final TitleOrigins SECOND = createOrigins("https://second.example/film");

  private final CloseStack resources = new CloseStack();
  private final AtomicLong nowMs = new AtomicLong(1_000);
  @TempDir private Path directory;
  private MockTracker tracker;
  private TitleRecord firstRecord;
  private CatalogueFollower catalogue;
  private LocationCache cache;

  @BeforeEach
  void startCache() throws Exception {
    tracker = resources.push(new MockTracker());
    firstRecord = tracker.addTitle(0, "film");
    tracker.origins.put(firstRecord, FIRST);
    catalogue = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    cache = resources.push(new LocationCache(tracker.client, catalogue, nowMs::get));
    fetchLocation();
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void staleTrackerDoesNotUndoAMove() throws Exception {
    moveTitle();
    fetchLocation();
    tracker.replaceHistory(firstRecord);

    assertThat(fetchLocation().origins()).isEqualTo(SECOND);
    assertThat(cache.findCachedLocation(FILM).origins()).isEqualTo(SECOND);

    catalogue.startPolling(MockTracker.TIMEOUT);
    assertThat(fetchLocation().origins()).as("after a current tracker's poll").isEqualTo(FIRST);
  }

  @Test
  void lostMoveAppliesUntilItIsDiscarded() throws Exception {
    moveTitle();
    catalogue.startPolling(MockTracker.TIMEOUT);
    assertThat(cache.findCachedLocation(FILM).origins()).isEqualTo(SECOND);
    tracker.replaceHistory(firstRecord);
    catalogue.requestPoll(MockTracker.TIMEOUT);
    await().atMost(MockTracker.TIMEOUT).until(() -> !tracker.pendingRecords.isEmpty());

    assertThat(fetchLocation().origins()).isEqualTo(SECOND);

    tracker.discardRecords();
    catalogue.requestPoll(MockTracker.TIMEOUT);
    await().atMost(MockTracker.TIMEOUT).until(() -> fetchLocation().origins().equals(FIRST));
  }

  @Test
  void serverIsNamedForADayAfterTheTrackersLoseIt() throws Exception {
    tracker.unreportedIds.add(0);

    TitleLocation location = cache.locateTitle(FILM, InetAddress.getLoopbackAddress());

    assertThat(location.servers()).hasSize(1);
    assertThat(cache.removeOmittedServers(location).servers()).isEmpty();
    nowMs.addAndGet(Duration.ofDays(1).toMillis());
    assertThat(fetchLocation().servers()).isEmpty();
  }

  @Test
  void serverThatCopiesANewTitleIsCachedWithinSeconds() {
    tracker.unreportedIds.add(1);
    tracker.origins.put(tracker.addTitle(1, "new"), FIRST);
    var title = new TitleSelector("new", 1);
    catalogue.startPolling(MockTracker.TIMEOUT);
    await().atMost(MockTracker.TIMEOUT).until(() -> cache.isCached(title));

    tracker.unreportedIds.clear();

    long endMs = nowMs.get() + 19_000; // Before the regular refresh.
    await()
        .atMost(MockTracker.TIMEOUT)
        .pollInterval(Duration.ofMillis(500))
        .until(() -> {
          nowMs.set(Math.min(endMs, nowMs.get() + 500));
          return !cache.findCachedLocation(title).servers().isEmpty();
        });
  }

  @Test
  void moveKeepsAServerThatTheTrackersCannotName() throws Exception {
    tracker.unreportedIds.add(0);

    moveTitle();

    assertThat(fetchLocation().servers()).hasSize(1);
  }

  @Test
  void formerServerReturnsAfterAnUndo() throws Exception {
    tracker.unreportedIds.add(0);
    cache.evictTitle(FILM);
    moveTitle();
    assertThat(fetchLocation().servers()).isEmpty();

    nowMs.addAndGet(7_000);

    assertThat(fetchLocation().servers()).hasSize(1);
  }

  @Test
  void storedCopyOfTheEarlierReleaseGetsItsOrigins() {
    tracker.includesOrigins = false;
    Path file = directory.resolve("copy");
    try (var earlier = new CatalogueFollower(tracker.client, "follower", file)) {
      earlier.startPolling(MockTracker.TIMEOUT);
      assertThat(earlier.getEffectiveRecords().findOriginRecord(firstRecord.entry())).isNull();
    }
    tracker.includesOrigins = true;

    try (var upgraded = new CatalogueFollower(tracker.client, "follower", file)) {
      upgraded.startPolling(MockTracker.TIMEOUT);

      assertThat(upgraded.getEffectiveRecords().findOriginRecord(firstRecord.entry()).origins())
          .isEqualTo(FIRST);
      assertThat(upgraded.isDiverged()).isFalse();
    }
  }

  private void moveTitle() {
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 0);
    tracker.origins.put(tracker.records.get(0), SECOND);
  }

  private TitleLocation fetchLocation() throws Exception {
    return cache.fetchLocation(FILM, InetAddress.getLoopbackAddress());
  }

  private static TitleOrigins createOrigins(String url) {
    return new TitleOrigins(List.of(URI.create(url)), List.of());
  }
}
