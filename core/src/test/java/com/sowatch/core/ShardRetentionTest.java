package com.sowatch.core;

import static com.sowatch.protocol.Timing.HOLDINGS_RETENTION_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardRetentionTest {
  private final ShardFixture fixture = new ShardFixture();

  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000, 60_000, 329_000})
  void departedSourcesAreRemovedAlthoughNoTermLastsTheRetention(int termMs) {
    fixture.addPeer(0, 1, 0, 50);
    fixture.addServer(0, 1);
    assertThat(List.of(fixture.findSourceId(0, 5), fixture.findSourceId(0, 5))).doesNotContain(0L);
    fixture.sources.clear();

    for (long timeMs = 0; timeMs < 3 * HOLDINGS_RETENTION_MS; timeMs += termMs) {
      fixture.electLeader();
      fixture.advanceTime(termMs);
    }

    assertThat(readStoredSourceIds()).isEmpty();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isZero();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.SHARED_ENDPOINT)).isZero();
  }

  /** The sources never change their holdings, and each run outlasts the range of epoch numbers. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 120_000, 700_000})
  void retentionNeitherEndsEarlyNorExceedsItsBound(int maxTermMs) {
    RandomGenerator random = new SplittableRandom(maxTermMs);
    List<ScriptedClient> sources = new ArrayList<>();
    Map<Long, Long> lastExchangeMsById = new HashMap<>();
    long elapsedMs = 0;
    long termEndMs = 0;
    while (elapsedMs < (3L * HOLDINGS_RETENTION_MS << RetentionEpoch.NUMBER_BITS)) {
      if (elapsedMs >= termEndMs) {
        fixture.nowMs = random.nextLong(-1L << 40, 1L << 40); // Each clock has its own origin.
        fixture.electLeader();
        termEndMs = elapsedMs + random.nextInt(maxTermMs);
      }
      fixture.advanceTime(2_000);
      elapsedMs += 2_000;
      if (random.nextInt(20) == 0) {
        sources.add(random.nextBoolean() ? fixture.addServer(0, 1) : fixture.addPeer(0, 1, 0, 50));
        fixture.sources.clear();
        lastExchangeMsById.put(sources.getLast().peerId, elapsedMs);
      }

      Set<Long> storedIds = readStoredSourceIds();
      for (ScriptedClient source : List.copyOf(sources)) {
        long silenceMs = elapsedMs - lastExchangeMsById.get(source.peerId);
        assertThat(silenceMs).isLessThan(3 * HOLDINGS_RETENTION_MS + 10_000);
        if (!storedIds.contains(source.peerId)) {
          assertThat(silenceMs).isGreaterThanOrEqualTo(HOLDINGS_RETENTION_MS);
          sources.remove(source);
        } else if (random.nextInt(300) == 0) {
          source.sendHeartbeat();
          lastExchangeMsById.put(source.peerId, elapsedMs);
        }
      }
    }
  }

  @Test
  void leaseOfALiveSourceIsChargedInFullInANewEpoch() {
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    fixture.advanceTime(HOLDINGS_RETENTION_MS);
    fixture.electLeader();
    fixture.advanceTime(200_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);

    fixture.electLeader();
    fixture.advanceTime(Timing.LEASE_MS);

    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000, 30_000})
  void leaseIsChargedInFullAfterItsLastRenewalAndFreedInShortTerms(int termMs) {
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    ScriptedClient viewer = fixture.addViewer(0);
    for (int renewalCount = 1; renewalCount < 12; renewalCount++) {
      for (int i = 0; i < renewalCount; i++) {
        runTerms(termMs, 10_000);
        assertThat(viewer.requestList(Purpose.REFRESH, 5).list()).isNotNull();
      }
      runTerms(termMs, Timing.LEASE_MS);
      assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isOne();

      runTerms(termMs, 3 * Timing.LEASE_MS);
      assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isZero();
    }
    fixture.advanceTime(4_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void storedEpochOfTheFirstReleaseRestartsTheLeaseEpoch() {
    fixture.addPeer(0, 1, 0, 50);
    fixture.advanceTime(Timing.LEASE_MS);
    fixture.findSourceId(0, 5);
    fixture.advanceTime(2_000);
    fixture.electLeader();
    fixture.advanceTime(20_000);

    // That release stored no lease epoch, and may have renewed the lease without a record.
    var writer = new RecordWriter();
    writer.putRecord(ShardTable.Kind.RETENTION_EPOCH, 0, 5).put((byte) 0).putInt(0);
    fixture.table.apply(writer.takeRecords());
    fixture.electLeader();
    fixture.advanceTime(Timing.LEASE_MS);

    assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isOne();
  }

  @Test
  void tableOfTheFirstReleaseGetsEveryKindOfRecord() {
    var writer = new RecordWriter();
    writer.putRecord(ShardTable.Kind.RETENTION_EPOCH, 0, 5).put((byte) 0).putInt(1_000);
    fixture.table.apply(writer.takeRecords());
    fixture.electLeader();
    fixture.advanceTime(100);
    fixture.electLeader();
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.turnToHttps();
    for (int i = 0; i < 2; i++) {
      ScriptedClient peer = fixture.addViewer(0);
      peer.sender =
          new ScriptedClient.RoutedSender(peer.peerId, Role.VIEWER, Endpoint.fromIpv4(1, 0), null);
      peer.slotCount = 1;
      peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
      fixture.sources.add(peer);
    }
    fixture.advanceTime(14_000);
    assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
    fixture.advanceTime(40_000);

    assertThat(fixture.table.getRecordCount(ShardTable.Kind.SHARED_ENDPOINT)).isPositive();
  }

  @Test
  void idleSourceIsLoggedOnceInANewEpochAndNeverUnderAStableLeader() {
    List<ScriptedClient> sources = List.of(fixture.addPeer(0, 1, 0, 50), fixture.addServer(0, 1));
    fixture.advanceTime(HOLDINGS_RETENTION_MS);
    assertThat(measureLoggedBytes(() -> fixture.advanceTime(2 * HOLDINGS_RETENTION_MS))).isZero();

    fixture.electLeader();
    fixture.advanceTime(100);
    for (ScriptedClient source : sources) {
      assertThat(measureLoggedBytes(source::sendHeartbeat)).isBetween(1L, 40L);
      assertThat(measureLoggedBytes(source::sendHeartbeat)).isZero();
    }
  }

  /** Elects a leader 100 ms after each multiple of {@code termMs}, and ends with a heartbeat. */
  private void runTerms(int termMs, int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += 100) {
      fixture.advanceTime(100);
      if (fixture.nowMs % termMs == 100) {
        fixture.electLeader();
      }
    }
    for (int i = 0; i < 2; i++) {
      fixture.sources.forEach(ScriptedClient::sendHeartbeat);
    }
  }

  private long measureLoggedBytes(Runnable action) {
    long previousBytes = fixture.loggedBytes;
    action.run();
    return fixture.loggedBytes - previousBytes;
  }

  private Set<Long> readStoredSourceIds() {
    Set<Long> ids = new HashSet<>();
    fixture.table.forEachRecord(ShardTable.Kind.SOURCE, (peerId, _) -> ids.add(peerId));
    return ids;
  }
}
