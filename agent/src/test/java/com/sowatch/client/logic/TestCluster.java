package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.alto.Topology;
import com.sowatch.core.Authenticator;
import com.sowatch.core.ReceivedReport;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.ShardStatistics;
import com.sowatch.core.member.ClockReading;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.core.runtime.ClientTransport;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.core.runtime.ReceivedDatagram;
import com.sowatch.core.runtime.RuntimeObserver;
import com.sowatch.core.runtime.Scheduler;
import com.sowatch.core.runtime.ShardLeader;
import com.sowatch.core.runtime.ShardLog;
import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.ViewingReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Real shard runtimes and agents on a simulated clock and network. Every run checks the promises.
 */
final class TestCluster {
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

  private record TestDatagram(TestNode sender, Exchange exchange, long receivedMs)
      implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return sender.getPeerId();
    }

    @Override
    public boolean claimsServerRole() {
      return sender.getRole() == Role.SERVER;
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  /** A tracker that leads one shard, on a log that commits at once. */
  final class TestShard implements Scheduler, ShardLog, ClientTransport<TestDatagram> {
    private final int shardId;
    private final ShardTable table = new ShardTable();
    private final ShardRuntime<TestDatagram> runtime =
        new ShardRuntime<>(context, this, this, 1, RuntimeObserver.NONE, new Random(1));
    private long term;
    boolean isReachable = true;

    TestShard(int shardId) {
      this.shardId = shardId;
      electLeader();
    }

    void electLeader() {
      electLeader(List.of());
    }

    /** Starts a term with a current clock reading of each recent leader. */
    void electSuccessor() {
      electLeader(
          LongStream.rangeClosed(Math.max(1, term - 3), term)
              .mapToObj(ledTerm -> new ClockReading(ledTerm, nowMs, nowMs))
              .toList());
    }

    private void electLeader(List<ClockReading> readings) {
      runtime.startLeadership(
          runtime.createLeader(
              shardId,
              ++term,
              table,
              readings,
              this,
              new NullAuthenticator(),
              new ShardObserver() {
                @Override
                public void onDelivery(
                    Topology map,
                    int sourceGroup,
                    int viewerGroup,
                    boolean isInCohort,
                    int titleId,
                    boolean isServer,
                    long byteCount) {
                  deliveredBytes += byteCount;
                }

                @Override
                public void onViewing(ReceivedReport received) {
                  if (reportIds.add(received.id())) {
                    viewingReports.add(received.report());
                  }
                  receivedReports.add(received);
                }
              },
              random));
    }

    @Override
    public long readMs() {
      return nowMs;
    }

    @Override
    public void scheduleTask(Runnable task, long delayMs) {
      scheduleEvent(nowMs + delayMs, task);
    }

    @Override
    public void proposeRecords(byte[] records, Consumer<Boolean> callback) {
      table.apply(records);
      scheduleTask(() -> callback.accept(true), 0);
    }

    @Override
    public void stepDown(RuntimeException failure) {
      throw failure;
    }

    @Override
    public void openDatagram(TestDatagram datagram) {
      runtime.handleExchange(datagram.sender(), datagram.exchange());
    }

    @Override
    public void sendReply(Sender recipient, Reply reply) {
      checker.onReplySent(reply, nowMs);
      sendDatagram(() -> ((TestNode) recipient).receiveReply(reply));
    }

    @Override
    public void sendNotice(Sender recipient, Notice notice) {
      if (notice instanceof Hint hint) {
        sendDatagram(() -> ((TestViewer) recipient).receiveHint(hint));
      }
    }

    @Override
    public void setReading(boolean isReading) {}

    void receiveExchange(TestNode sender, Exchange exchange) {
      if (isReachable) {
        runtime.addDatagram(new TestDatagram(sender, exchange, nowMs));
        runtime.finishRead(true);
      }
    }

    boolean hasMember(TestNode node) {
      return Objects.requireNonNull(runtime.findLeader(shardId))
          .callShard((shard, _) -> shard.hasMember(node.getPeerId()));
    }

    /** Also makes the leader apply the context, which it otherwise does at its next cycle. */
    private ShardStatistics getStatistics() {
      return Objects.requireNonNull(runtime.findLeader(shardId))
          .callShard((shard, _) -> shard.getStatistics());
    }
  }

  final Random random;
  final TrackerDirectory directory;
  final List<TestShard> shards = new ArrayList<>();
  final Map<Long, TestNode> nodes = new LinkedHashMap<>();
  final List<ServerAddress> servers = new ArrayList<>();
  final List<TestOrigin> origins = new ArrayList<>();
  final PromiseChecker checker = new PromiseChecker();
  final List<ReceivedReport> receivedReports = new ArrayList<>();

  // The first reception of each id, which is what trackers count.
  final List<ViewingReport> viewingReports = new ArrayList<>();
  private final Set<Long> reportIds = new HashSet<>();

  long nowMs;
  long deliveredBytes;
  double lossProbability;
  double duplicationProbability;
  int maxJitterMs;

  /** Off, because most tests put a fault into the first transfer and must know its source. */
  boolean isStartDirect;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::order));
  private long eventCount;
  private final NodeContext context = new NodeContext(1, _ -> null, 0);

  TestCluster(int shardCount, long seed) {
    random = new Random(seed);
    directory =
        new TrackerDirectory(
            1,
            IntStream.range(0, shardCount)
                .mapToObj(shardId -> List.of(Endpoint.fromIpv4(shardId, 1)))
                .toList());
    context.routing = new RoutingTable(directory, Map.of());
    publishMap(1);
    for (int shardId = 0; shardId < shardCount; shardId++) {
      shards.add(new TestShard(shardId));
    }
    relayWakeRequests();
  }

  private void relayWakeRequests() {
    for (WakeRequest request : context.takeWakeRequests()) {
      ShardLeader leader =
          shards.get(request.wakeShardId()).runtime.findLeader(request.wakeShardId());
      Objects.requireNonNull(leader)
          .callShard((shard, _) -> {
            shard.forwardWake(request);
            return request;
          });
    }
    scheduleEvent(nowMs + 250, this::relayWakeRequests);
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
    return addViewer(slotCount, 0);
  }

  TestViewer addViewer(int slotCount, long copyBytesPerHour) {
    TestViewer viewer = new TestViewer(this, nodes.size() + 1, slotCount, copyBytesPerHour);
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
    context.routing =
        new RoutingTable(directory, Map.of(title.id(), new TitleSplit(List.of(partition))));
    shards.forEach(TestShard::getStatistics);
  }

  void setPolicy(ShardPolicy policy) {
    context.policy = policy;
  }

  void publishMap(long version) {
    setTopology(NETWORK.createTopology(version));
  }

  void setTopology(Topology topology) {
    context.topology = topology;
    shards.forEach(TestShard::getStatistics);
  }

  int countLeases() {
    return shards.stream().mapToInt(shard -> shard.getStatistics().leaseCount()).sum();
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
    sendExchange(sender, directory.getRoute(exchange.shardId()).replicas().getFirst(), exchange);
  }

  void sendExchange(TestNode sender, Endpoint tracker, Exchange exchange) {
    checker.onExchangeSent(sender, exchange, nowMs);
    TestShard shard = shards.get(directory.shardReplicas().indexOf(List.of(tracker)));
    sendDatagram(() -> shard.receiveExchange(sender, exchange));
  }

  private void sendDatagram(Runnable delivery) {
    if (random.nextDouble() >= lossProbability) {
      scheduleEvent(nowMs + 10 + random.nextInt(maxJitterMs + 1), delivery);
    }
    if (random.nextDouble() < duplicationProbability) {
      scheduleEvent(nowMs + random.nextInt(60_000), delivery);
    }
  }
}
