package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardHoldingsTest {
  private final ShardFixture fixture = new ShardFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyLeaderHasTheReportedHoldings(boolean isServer) {
    ScriptedClient source = isServer ? fixture.addServer(0, 1) : fixture.addPeer(0, 1, 0, 1);
    var expected = new TreeMap<Integer, Holding>();
    readStoredHoldings(source).forEach(holding -> expected.put(holding.scope(), holding));
    int[] scopes = {0, 1, 7, 600, isServer ? Limits.MAX_SCOPE_COUNT - 1 : Limits.MAX_TITLE_ID};
    int itemLimit = isServer ? Limits.TITLES_PER_SCOPE : Limits.MAX_PIECE_COUNT;
    RandomGenerator random = new SplittableRandom(1);

    for (int i = 0; i < 300; i++) {
      var holding =
          new Holding(scopes[random.nextInt(scopes.length)], drawItems(random, itemLimit));
      expected.put(holding.scope(), holding);
      expected.values().removeIf(stored -> stored.items().isEmpty());
      fixture.advanceTime(200);
      source.reportHoldings(holding);
      if (random.nextInt(5) == 0) {
        fixture.electLeader();
        source.sendHeartbeat();
      }

      assertThat(readStoredHoldings(source)).containsExactlyElementsOf(expected.values());
    }
  }

  @Test
  void addingATitleToAServerLogsOneScope() {
    ScriptedClient server = fixture.addServer(0, 1);
    for (int scope = 1; scope <= 200; scope++) {
      server.reportHoldings(new Holding(scope, RangeSet.of(1, 2, 3, 4)));
    }
    long previousBytes = fixture.loggedBytes;

    server.reportHoldings(new Holding(100, RangeSet.of(1, 2, 3, 5)));

    assertThat(fixture.loggedBytes - previousBytes).isBetween(1L, 200L);
  }

  private static List<Holding> readStoredHoldings(ScriptedClient source) {
    return source
        .send(source.buildExchange(Purpose.AUDIT, null))
        .acknowledgement()
        .storedHoldings();
  }

  /** Half of the sets reach {@code itemLimit}, the largest value that a range can end at. */
  private static RangeSet drawItems(RandomGenerator random, int itemLimit) {
    RangeSet items = RangeSet.EMPTY;
    for (int count = random.nextInt(4); count > 0; count--) {
      int start = random.nextInt(itemLimit - 8);
      items = items.addRange(start, count == 1 && random.nextBoolean() ? itemLimit : start + 8);
    }
    return items;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartWithSequenceZeroReplacesTheEarlierHoldings(boolean isServer) {
    ScriptedClient source = isServer ? fixture.addServer(0, 1) : fixture.addPeer(0, 1, 0, 50);

    source.restart(new HoldingsUpdate(0, 0, true, List.of()));

    assertThat(fixture.findSourceId(0, 5)).isZero();
    fixture.electLeader();
    fixture.advanceTime(8_000);
    assertThat(readStoredHoldings(source)).isEmpty();
  }

  @Test
  void firstHoldingsAreStoredWithSequenceZero() {
    ScriptedClient peer = fixture.addViewer(0);
    peer.slotCount = 1;

    peer.restart(
        new HoldingsUpdate(
            0, 0, true, List.of(new Holding(ShardFixture.TITLE, RangeSet.of(0, 9)))));

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
  }
}
