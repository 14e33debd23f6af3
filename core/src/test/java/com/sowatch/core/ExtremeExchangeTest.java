package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Drives a shard with valid but extreme exchanges of every kind, through changes of leader. */
class ExtremeExchangeTest {
  private static final ShardCapacity CAPACITY = new ShardCapacity(1 << 20);
  private static final int LAST_PIECE = Limits.MAX_PIECE_COUNT - 1;
  private static final int SERVER_COUNT = 2;

  private final ShardFixture fixture = new ShardFixture();
  private final List<ScriptedClient> clients = new ArrayList<>();
  private final Random random = new Random();
  private long sequence;

  /** One in this many values is extreme. Ordinary ones lead to the states that those then hit. */
  private int rarity;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("sowatch.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shardNeitherThrowsNorExceedsItsBounds(int seed) {
    random.setSeed(seed);
    rarity = 3 << (seed % 4);
    for (int i = 0; i < 16; i++) {
      clients.add(
          new ScriptedClient(
              fixture, 100 + i, i < SERVER_COUNT ? Role.SERVER : Role.VIEWER, i % 3));
    }
    configureShard();
    long startMs = fixture.nowMs;
    int listCount = 0;
    int stepCount = 20_000;
    for (int step = 0; step < stepCount; step++) {
      if (random.nextInt(4_000) == 0) {
        fixture.electLeader();
        configureShard();
      } else if (random.nextInt(2_000) == 0) {
        fixture.advanceTime(pick(20_000, 70_000, 400_000));
        configureShard();
      }
      fixture.advanceTime(pick(0, 100));
      ScriptedClient client = pick(clients);
      Reply reply = client.send(drawExchange(client));
      if (reply.acknowledgement() != null) {
        long stored = reply.acknowledgement().holdingsSequence();
        client.update = new HoldingsUpdate(stored, stored, true, List.of());
      }
      listCount += reply.list() == null ? 0 : 1;
      if (step % 20 == 0) {
        checkState();
      }
    }
    assertThat(listCount).isGreaterThan(100);
    assertThat(fixture.loggedBytes)
        .isLessThan(4_096L * stepCount + 800 * (fixture.nowMs - startMs));

    fixture.advanceTime(400_000);
    fixture.shard.takeLoad(fixture.nowMs);
    assertThat(fixture.shard.getStatistics().swarmCount()).isZero();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isZero();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.DORMANT_PEER)).isZero();
  }

  private void checkState() {
    fixture.shard.takeWakeRequests();
    fixture.shard.takeLoad(fixture.nowMs);
    ShardStatistics statistics = fixture.shard.getStatistics();
    // Three titles have demand.
    assertThat((long) statistics.swarmCount())
        .isLessThanOrEqualTo(CAPACITY.getMaxIndexedTitleCount() + 3);
    assertThat(statistics.leaseCount())
        .isEqualTo(fixture.table.getRecordCount(ShardTable.Kind.LEASE));
    long[] peerBytes = {0};
    fixture.table.forEachRecord(
        ShardTable.Kind.SOURCE,
        (peerId, value) ->
            peerBytes[0] += peerId < 100 + SERVER_COUNT ? 0 : value.remaining() - 17);
    assertThat(peerBytes[0] / Long.BYTES).isLessThanOrEqualTo(CAPACITY.getMaxRangeCount());
  }

  private void configureShard() {
    fixture.shard.setCapacity(CAPACITY);
    fixture.shard.setPolicy(
        ShardPolicy.DEFAULT
            .withCopyBudgetPercent(pick(0, 25, 100, 100))
            .withTraversal(vary(Traversal.ON, Traversal.values())));
  }

  private Exchange drawExchange(ScriptedClient client) {
    Role role = client.sender.getRole();
    if (random.nextInt(10 * rarity) == 0) {
      client.moveTo(role, random.nextInt(ShardFixture.GROUP_COUNT + 1));
    } else if (random.nextInt(50 * rarity) == 0) {
      client.moveToIpv6();
    }
    client.incarnation += random.nextInt(20 * rarity) == 0 ? 1 : 0;
    client.setOriginPort(vary(40_000, 1, 65_535));
    if (isExtreme()) {
      client.turnToHttps();
    }
    boolean isCopier = client.peerId % 4 == 3 ? !isExtreme() : isExtreme();
    Demand demand = role == Role.SERVER || random.nextInt(3) == 0 ? null : drawDemand(client);
    Purpose purpose =
        demand == null || isCopier
            ? vary(Purpose.HEARTBEAT, Purpose.AUDIT)
            : pick(Purpose.values());
    var connectivity =
        new Connectivity(
            vary(
                client.peerId % 2 == 0 ? Reachability.OPEN : Reachability.INDEPENDENT_MAPPING,
                Reachability.values()),
            client.mappingCookie,
            isExtreme(),
            isExtreme() ? Endpoint.parse("192.168.0.2:1") : null,
            null);
    return new Exchange(
        0,
        client.incarnation,
        ++sequence,
        purpose,
        vary(
            client.stamp,
            Stamp.NONE,
            new Stamp(client.stamp.term(), Long.MIN_VALUE, client.stamp.cookie())),
        vary(1L, Long.MIN_VALUE, Long.MAX_VALUE),
        client.peerId % 5 == 4 || isExtreme() ? null : drawOffer(client),
        demand,
        drawUsage(client),
        pick(0, Limits.MAX_TITLE_ID),
        isExtreme(),
        isExtreme() ? null : connectivity,
        isExtreme() ? pick(0, Limits.MAX_SHARD_COUNT - 1) : null,
        isCopier,
        isExtreme() ? -1 : 0);
  }

  private Demand drawDemand(ScriptedClient client) {
    int piece = vary((int) (client.peerId % 3) * 20, 0, 100, 250, LAST_PIECE - 40, LAST_PIECE);
    var cadence =
        new Cadence(
            vary(2_000_000, 1, Integer.MAX_VALUE),
            vary(4_000, 100, Cadence.MAX_START_MS),
            vary(4_000, 0, 7_800, Cadence.MAX_START_MS),
            vary(200, 0, 65_535),
            vary(50, 1, 65_535),
            vary(100, 0, 65_535),
            vary(600, 0, 1, 3_600));
    return new Demand(
        vary(ShardFixture.TITLE, 0, Limits.MAX_TITLE_ID),
        piece,
        vary(1, 0, Limits.MAX_PIECE_COUNT - piece),
        vary(1, 2, Limits.MAX_LIST_SIZE),
        vary(0L, 1L, Long.MAX_VALUE),
        isExtreme(),
        isExtreme(),
        isExtreme() ? null : cadence);
  }

  private Offer drawOffer(ScriptedClient client) {
    boolean isServer = client.sender.getRole() == Role.SERVER;
    int start = (int) (client.peerId % 6) * 30;
    List<Holding> holdings = new ArrayList<>();
    holdings.add(
        isServer
            ? new Holding(0, RangeSet.of(0, Limits.TITLES_PER_SCOPE))
            : new Holding(
                ShardFixture.TITLE,
                vary(
                    RangeSet.of(30 + start, 130 + start),
                    RangeSet.EMPTY,
                    RangeSet.of(0, LAST_PIECE + 1),
                    RangeSet.of(LAST_PIECE - 20, LAST_PIECE + 1),
                    RangeSet.of(IntStream.range(0, 64).toArray()))));
    for (int count = vary(0, 1, 70); count > 0; count--) {
      int scope = random.nextInt(isServer ? Limits.MAX_SCOPE_COUNT : Limits.MAX_TITLE_ID + 1);
      holdings.add(new Holding(scope, RangeSet.of(0, isServer ? 1 : pick(1, LAST_PIECE + 1))));
    }
    int leaseLimit = vary(isServer ? 20 : 3, 0, 1, Limits.MAX_SLOT_COUNT);
    long cells = vary(0L, -1L, random.nextLong());
    return new Offer(
        vary(8_000, 1, 65_535),
        vary(leaseLimit, 0),
        leaseLimit,
        vary(0, 100),
        vary(fixture.nowMs, Long.MIN_VALUE, Long.MAX_VALUE),
        new HoldingsUpdate(
            random.nextInt(100) == 0 ? 0 : client.update.sequence(),
            sequence,
            !isExtreme(),
            holdings),
        null,
        cells,
        cells,
        vary(10_000, 0, 1, Integer.MAX_VALUE));
  }

  private Usage drawUsage(ScriptedClient client) {
    List<HeldLease> leases =
        client.leases.stream()
            .map(lease ->
                new HeldLease(
                    vary(lease.leaseId(), random.nextLong()), vary(2_000, 1, Integer.MAX_VALUE)))
            .toList();
    List<SourceFailure> failures =
        Stream.generate(() -> new SourceFailure(pick(clients).peerId, pick(FailureKind.values())))
            .limit(random.nextInt(40 * rarity) == 0 ? Limits.MAX_FAILURE_COUNT : 0)
            .toList();
    boolean isReleasing = isExtreme();
    int pieceCount = vary(1, 0, 65_535);
    return new Usage(
        isReleasing ? List.of() : leases,
        failures,
        pieceCount,
        vary(0, pieceCount),
        vary(0, Integer.MAX_VALUE),
        isReleasing ? leases : List.of(),
        List.of());
  }

  private boolean isExtreme() {
    return random.nextInt(rarity) == 0;
  }

  @SafeVarargs
  private <T> T vary(T usual, T... extremes) {
    return isExtreme() ? extremes[random.nextInt(extremes.length)] : usual;
  }

  @SafeVarargs
  private <T> T pick(T... values) {
    return values[random.nextInt(values.length)];
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
