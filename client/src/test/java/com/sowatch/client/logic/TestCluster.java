package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.alto.Topology;
import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.Shard;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Real shards and agents on a simulated clock and network. Every run checks the promises. */
final class TestCluster {
  private static final int TICK_MS = 100;
  private static final SyntheticNetwork NETWORK =
      new SyntheticNetwork(new int[] {2}, 2, new SyntheticNetwork.TierCosts(1, 2, 4, 10), 0, 1);

  private record Event(long timeMs, long order, Runnable action) {}

  private static final class NullAuthenticator implements Authenticator {
    @Override
    public long computeCookie(Sender sender) {
      return sender.getPeerId();
    }

    @Override
    public Ticket signTicket(Sender source, Ticket ticket) {
      return ticket;
    }
  }

  /** A Raft group, reduced to its table and its leader. */
  final class TestShard {
    private final int shardId;
    private final ShardTable table = new ShardTable();
    private long term = 1;
    Shard leader;
    boolean isReachable = true;

    TestShard(int shardId) {
      this.shardId = shardId;
      leader = createLeader();
    }

    void electLeader() {
      term++;
      leader = createLeader();
    }

    private Shard createLeader() {
      return new Shard(
          shardId,
          term,
          table,
          topology,
          routing,
          new NullAuthenticator(),
          ShardObserver.NONE,
          random,
          nowMs);
    }

    private void handleExchange(TestNode sender, Exchange exchange) {
      Reply refusal = isReachable ? leader.handleExchange(sender, exchange, nowMs) : null;
      if (refusal != null) {
        sendReply(sender, refusal);
      }
      commitBatch();
    }

    private void commitBatch() {
      Batch batch = leader.sealBatch();
      if (batch != null) {
        table.apply(batch.records());
        batch.replies().forEach(reply -> sendReply((TestNode) reply.recipient(), reply.reply()));
      }
    }
  }

  final Random random;
  final TrackerDirectory directory;
  final List<TestShard> shards = new ArrayList<>();
  final Map<Long, TestNode> nodes = new LinkedHashMap<>();
  final List<ServerAddress> servers = new ArrayList<>();
  final PromiseChecker checker = new PromiseChecker();
  long nowMs;
  double lossProbability;
  double duplicationProbability;
  int maxJitterMs;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::order));
  private long eventCount;
  private Topology topology = NETWORK.createTopology(1);
  private RoutingTable routing;

  TestCluster(int shardCount, long seed) {
    random = new Random(seed);
    directory =
        new TrackerDirectory(
            1,
            IntStream.range(0, shardCount)
                .mapToObj(shardId -> List.of(Endpoint.fromIpv4(shardId, 1)))
                .toList());
    routing = new RoutingTable(directory, Map.of());
    for (int shardId = 0; shardId < shardCount; shardId++) {
      shards.add(new TestShard(shardId));
    }
    tickShards();
  }

  /** Adds a server that holds every title, and lets it register. */
  TestServer addServer(int slotCount) {
    TestServer server = new TestServer(this, nodes.size() + 1, slotCount);
    nodes.put(server.getPeerId(), server);
    servers.add(new ServerAddress(server.getPeerId(), server.getAddress()));
    runFor(3_000);
    return server;
  }

  TestViewer addViewer(int slotCount) {
    TestViewer viewer = new TestViewer(this, nodes.size() + 1, slotCount);
    nodes.put(viewer.getPeerId(), viewer);
    return viewer;
  }

  /** Adds a peer that holds all of {@code title}, and lets it register. */
  TestViewer addSeeder(Title title, int slotCount) {
    TestViewer seeder = addViewer(slotCount);
    seeder.inventory.addPieces(title.id(), 0, title.getPieceCount());
    seeder.play(title, 0);
    runFor(1_000);
    return seeder;
  }

  TestShard getShard(Title title, int rank) {
    return shards.get(directory.findShard(title.id(), rank));
  }

  /** Routes {@code title} to the shard of the given rank. */
  void moveTitle(Title title, int rank) {
    var partition = new TitleSplit.Partition(0, directory.findShard(title.id(), rank));
    routing = new RoutingTable(directory, Map.of(title.id(), new TitleSplit(List.of(partition))));
    shards.forEach(shard -> shard.leader.setRouting(routing));
  }

  void publishMap(long version) {
    topology = NETWORK.createTopology(version);
    shards.forEach(shard -> shard.leader.setTopology(topology));
  }

  int countLeases() {
    return shards.stream().mapToInt(shard -> shard.leader.getStatistics().leaseCount()).sum();
  }

  void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (events.element().timeMs() <= endMs) {
      Event event = events.remove();
      nowMs = event.timeMs();
      event.action().run();
    }
    nowMs = endMs;
  }

  void runUntil(BooleanSupplier condition) {
    long timeoutMs = nowMs + 120_000;
    while (!condition.getAsBoolean()) {
      assertThat(nowMs).as("time while waiting for the condition").isLessThan(timeoutMs);
      runFor(10);
    }
  }

  void scheduleEvent(long timeMs, Runnable action) {
    events.add(new Event(timeMs, eventCount++, action));
  }

  void sendExchange(TestNode sender, Exchange exchange) {
    checker.onExchangeSent(sender, exchange, nowMs);
    sendDatagram(() -> shards.get(exchange.shardId()).handleExchange(sender, exchange));
  }

  private void sendReply(TestNode recipient, Reply reply) {
    checker.onReplySent(reply, nowMs);
    sendDatagram(() -> recipient.receiveReply(reply));
  }

  private void sendDatagram(Runnable delivery) {
    if (random.nextDouble() >= lossProbability) {
      scheduleEvent(nowMs + 10 + random.nextInt(maxJitterMs + 1), delivery);
    }
    if (random.nextDouble() < duplicationProbability) {
      scheduleEvent(nowMs + random.nextInt(60_000), delivery);
    }
  }

  private void tickShards() {
    for (TestShard shard : shards) {
      shard.leader.tick(nowMs);
      shard.commitBatch();
    }
    scheduleEvent(nowMs + TICK_MS, this::tickShards);
  }
}
