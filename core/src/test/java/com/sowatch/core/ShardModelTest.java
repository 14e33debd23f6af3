package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.wire.PlaintextCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Drives a shard with relays, shared endpoints, dormant peers, lost and delayed messages and
 * changes of leader. It must never throw, and its lists must satisfy the {@link LeaseModel}. Set
 * {@code sowatch.seedCount} for a longer run.
 */
class ShardModelTest {
  private static final int STEP_COUNT = 8_000;
  private static final int PEER_COUNT = 24;

  private final ShardFixture fixture = new ShardFixture();
  private final LeaseModel model = new LeaseModel();
  private final PlaintextCodec codec = new PlaintextCodec();
  private final List<ScriptedClient> clients = new ArrayList<>();
  private final Random random = new Random();

  /** A client changes one of its properties in one of this many exchanges. */
  private int changeRarity;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("sowatch.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shardNeverThrowsAndKeepsItsPromisesAboutLeases(int seed) {
    random.setSeed(seed);
    changeRarity = 4 << (seed % 4);
    clients.add(new ScriptedClient(fixture, 1, Role.SERVER, 4));
    clients.getFirst().slotCount = 4;
    IntStream.range(0, PEER_COUNT).forEach(index -> clients.add(createPeer(100 + index)));

    for (int step = 0; step < STEP_COUNT; step++) {
      changeShard();
      ScriptedClient client = pick(clients);
      if (client.sender.getRole() == Role.VIEWER && isDrawn(changeRarity)) {
        changePeer(client);
      }
      sendExchange(client);
    }

    assertThat(model.listCount).isGreaterThan(100);
    assertThat(model.relayedCount).isPositive();
    assertThat(model.sharedEndpointCount).isPositive();
    fixture.advanceTime(400_000);
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.LEASE)).isZero();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.DORMANT_PEER)).isZero();
    assertThat(fixture.shard.getStatistics().memberCount()).isZero();
    assertThat(fixture.table.getRecordCount(ShardTable.Kind.SHARED_ENDPOINT)).isZero();
  }

  private ScriptedClient createPeer(long peerId) {
    var peer = new ScriptedClient(fixture, peerId, Role.VIEWER, 0);
    peer.capabilities = Capabilities.RELAYED_PATHS | Capabilities.HINTS | Capabilities.TITLE_MOVES;
    peer.slotCount = pick(1, 2, 3);
    peer.slotKilobitsPerSecond = 10_000;
    peer.relaySlotCount = 2;
    peer.clockOffsetMs = random.nextInt(1_000) * 1_000L;
    peer.cadence = drawCadence();
    movePeer(peer);
    peer.setReachability(getUsualClass(peer));
    return peer;
  }

  private static Reachability getUsualClass(ScriptedClient peer) {
    return List.of(
            Reachability.OPEN, Reachability.INDEPENDENT_MAPPING, Reachability.DEPENDENT_MAPPING)
        .get((int) (peer.peerId % 3));
  }

  /** There are so few endpoints that many are shared. */
  private void movePeer(ScriptedClient peer) {
    var address = Endpoint.fromIpv4((10 << 24) | (pick(0, 0, 1, 2) << 16) | random.nextInt(5), 0);
    peer.sender = new ScriptedClient.FixedSender(peer.peerId, Role.VIEWER, address);
    peer.setOriginPort(40_000 + (int) peer.peerId);
  }

  private void changeShard() {
    fixture.advanceTime(isDrawn(3_000) ? pick(20_000, 70_000, 400_000) : pick(0, 100, 100));
    if (isDrawn(700)) {
      int leaseCount = fixture.shard.getStatistics().leaseCount();
      fixture.electLeader();
      model.recordElection();
      assertThat(fixture.shard.getStatistics().leaseCount()).isEqualTo(leaseCount);
    } else if (isDrawn(500)) {
      fixture.shard.setCapacity(new ShardCapacity(pick(50_000, 70_000, 1 << 20, 1 << 20)));
    } else if (isDrawn(500)) {
      fixture.topology = ShardFixture.createTopology(fixture.topology.getVersion() + 1);
      fixture.shard.setTopology(fixture.topology);
    } else if (isDrawn(300)) {
      fixture.shard.setPolicy(
          ShardPolicy.DEFAULT
              .withTraversal(isDrawn(8) ? pick(Traversal.values()) : Traversal.ON)
              .withPeers(new PeerPolicy(!isDrawn(10), pick(100, 100, 100, 70))));
    }
    fixture.shard.takeWakeRequests().forEach(fixture.shard::forwardWake);
    fixture.commitBatch();
  }

  private void changePeer(ScriptedClient peer) {
    switch (random.nextInt(13)) {
      case 0 -> movePeer(peer);
      case 1 -> peer.port = pick(8_000, 8_000, 8_001);
      case 2 -> peer.slotCount = pick(0, 1, 1, 2, 3, 8, Limits.MAX_SLOT_COUNT - 1);
      case 3 -> peer.recalledSlotCount = pick(0, 0, 1);
      case 4 ->
          peer.extraCells =
              pick(0L, 0L, -1L, random.nextLong(), Long.rotateLeft(0xffffffL, random.nextInt(64)));
      case 5 -> peer.relaySlotCount = pick(0, 1, 1, 2, 3, 255);
      case 6 -> peer.clockOffsetMs += pick(-5_000, -1_000, 2_000, 1_000_000);
      case 7 -> peer.cadence = isDrawn(4) ? null : drawCadence();
      case 8 ->
          peer.slotKilobitsPerSecond =
              pick(0, 1, 4_000, 10_000, 10_000, 100_000, Integer.MAX_VALUE);
      case 9 ->
          peer.setReachability(isDrawn(3) ? pick(Reachability.values()) : getUsualClass(peer));
      case 10 -> peer.wakeShardId = isDrawn(3) ? 1 : null;
      case 11 -> peer.stamp = Stamp.NONE;
      default -> {
        peer.incarnation++;
        peer.leases = List.of();
        peer.update = new HoldingsUpdate(0, 0, true, List.of());
      }
    }
    peer.recalledSlotCount = Math.min(peer.recalledSlotCount, peer.slotCount);
  }

  private Cadence drawCadence() {
    return new Cadence(
        pick(2_000_000, 2_000_000, 500_000, 8_000_000, 1),
        pick(4_000, 4_000, 8_000, 1_000, 100),
        pick(0, 4_000, 7_800, 30_000),
        pick(0, 100, 1_000),
        pick(1, 20, 300),
        pick(0, 70, 500),
        pick(0, 30, 600));
  }

  private void sendExchange(ScriptedClient client) {
    Exchange exchange = drawExchange(client);
    // The second is a retransmission.
    for (int count = isDrawn(20) ? 2 : 1; count > 0; count--) {
      List<HeldLease> heldLeases = client.leases;
      long loggedBytes = fixture.loggedBytes;
      Reply reply = client.send(exchange);
      var _ = codec.encodeReply(reply);
      boolean isReceived = count == 1 && !isDrawn(20);
      model.readLeases(fixture.table);
      model.checkReply(client.sender, exchange, reply, isReceived, fixture.nowMs);
      client.leases = isReceived ? client.leases : heldLeases;
      if (reply.acknowledgement() == null) {
        assertThat(fixture.loggedBytes).as("log after %s", reply.refusal()).isEqualTo(loggedBytes);
      } else {
        long stored = reply.acknowledgement().holdingsSequence();
        client.update = new HoldingsUpdate(stored, stored, true, List.of());
      }
    }
    fixture.notices.clear();
  }

  private Exchange drawExchange(ScriptedClient client) {
    boolean isServer = client.sender.getRole() == Role.SERVER;
    long sequence = client.update.sequence();
    if (sequence == 0 || isDrawn(50)) {
      // Open peers mostly lack the demanded pieces, so that they are needed as relays.
      int endPiece = getUsualClass(client) == Reachability.OPEN && !isDrawn(8) ? 1 : pick(30, 200);
      Holding holding =
          isServer
              ? new Holding(0, RangeSet.of(ShardFixture.TITLE, ShardFixture.TITLE + 1))
              : new Holding(ShardFixture.TITLE, RangeSet.of(0, endPiece));
      boolean holdsPieces =
          isServer || getUsualClass(client) != Reachability.DEPENDENT_MAPPING || isDrawn(4);
      client.update =
          new HoldingsUpdate(
              sequence, sequence + 1, true, holdsPieces ? List.of(holding) : List.of());
    }
    boolean hasDemand =
        !isServer
            && client.wakeShardId == null
            && (client.peerId % 3 == 2 || client.peerId % 4 == 0);
    client.isUrgent = isDrawn(30);
    client.isRendezvousRequested = isDrawn(20);
    Demand demand =
        hasDemand
            ? client.buildDemand(pick(5, 5, 5, 28), pick(0, 1, 1, 4), pick(1, 1, 1, 1, 2, 7, 8))
            : null;
    int kibibytes = pick(0, 2_000);
    client.leases =
        client.leases.stream()
            .filter(_ -> !isDrawn(30))
            .map(lease -> new HeldLease(lease.leaseId(), kibibytes))
            .toList();
    client.failures =
        hasDemand && isDrawn(40)
            ? List.of(
                new SourceFailure(
                    pick(clients).peerId,
                    pick(FailureKind.SUSPECTED, FailureKind.NO_PATH, FailureKind.SLOW)))
            : List.of();
    int delayMs = isDrawn(40) ? 1_800 : 0;
    client.clockOffsetMs -= delayMs;
    Purpose purpose =
        hasDemand
            ? pick(
                Purpose.HEARTBEAT, Purpose.HEARTBEAT, Purpose.REFRESH, Purpose.JOIN, Purpose.REPAIR)
            : Purpose.HEARTBEAT;
    Exchange exchange = client.buildExchange(purpose, demand);
    client.clockOffsetMs += delayMs;
    return exchange;
  }

  private boolean isDrawn(int rarity) {
    return random.nextInt(rarity) == 0;
  }

  @SafeVarargs
  private <T> T pick(T... values) {
    return values[random.nextInt(values.length)];
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
