package com.sowatch.core;

import com.sowatch.alto.Address;
import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The shard's cost of one list as a swarm grows, without cryptography or I/O. Each operation is a
 * seek to a random piece: it releases a lease, ranks, grants a lease and writes the records.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(
    value = 1,
    jvmArgsAppend = {"-Xmx6g", "-XX:+UseParallelGC"})
@Warmup(iterations = 5, time = 1)
@Measurement(iterations = 5, time = 1)
public class ListBenchmark {
  private static final int PIECE_COUNT = 900;
  private static final int SERVER_COUNT = 300;

  /** Time stands still, so each viewer asks only as often as its rate limit's burst allows. */
  private static final int LISTS_PER_VIEWER = 50;

  private static final long NOW_MS = 0;
  private static final Cadence CADENCE = new Cadence(2_000_000, 4_000, 0, 0, 125, 70, 1_000);

  @Param({"10", "1000", "100000", "1000000"})
  public int holderCount;

  /** Sparse: every holder has a free slot. Saturated: one in a hundred has. */
  @Param({"sparse", "saturated"})
  public String supply;

  /** Whether viewers send a cadence, and so get windows. */
  @Param({"true", "false"})
  public boolean hasCadence;

  private final SplittableRandom random = new SplittableRandom(1);
  private SyntheticNetwork network;
  private Shard shard;
  private Sender viewer;
  private long lastPeerId;
  private long listCount;
  private long exchangeSequence;

  @Setup
  public void registerSources() {
    int[] groupCounts =
        SyntheticNetwork.allocateGroups(SyntheticNetwork.computeIspShares(90, 0.25, 1.1), 6_000);
    network =
        new SyntheticNetwork(groupCounts, 20, new SyntheticNetwork.TierCosts(1, 3, 10, 50), 0.2, 1);
    shard =
        new Shard(
            0,
            1,
            new ShardTable(),
            network.createTopology(1),
            new RoutingTable(ShardFixture.DIRECTORY, Map.of()),
            ShardFixture.AUTHENTICATOR,
            ShardObserver.NONE,
            random,
            NOW_MS);
    for (int i = 0; i < SERVER_COUNT; i++) {
      registerSource(Role.SERVER, 1_000, RangeSet.of(0, 1));
    }
    for (int i = 0; i < holderCount; i++) {
      int endPiece = 1 + random.nextInt(PIECE_COUNT);
      registerSource(
          Role.VIEWER,
          supply.equals("sparse") || i % 100 == 0 ? 1 : 0,
          RangeSet.of(Math.max(0, endPiece - 500), endPiece));
    }
    viewer = createSender(Role.VIEWER);
  }

  @Benchmark
  public SourceList requestList() {
    if (++listCount % LISTS_PER_VIEWER == 0) {
      sendExchange(viewer, Purpose.HEARTBEAT, Stamp.NONE, null, null);
      viewer = createSender(Role.VIEWER);
    }
    Demand demand =
        new Demand(
            0, random.nextInt(PIECE_COUNT), 1, 1, 0, false, false, hasCadence ? CADENCE : null);
    return Objects.requireNonNull(
        sendExchange(viewer, Purpose.REPAIR, Stamp.NONE, null, demand).list());
  }

  private void registerSource(Role role, int slotCount, RangeSet items) {
    Sender source = createSender(role);
    Stamp stamp = new Stamp(1, NOW_MS, ShardFixture.AUTHENTICATOR.computeCookie(source));
    var update = new HoldingsUpdate(0, 1, true, List.of(new Holding(0, items)));
    sendExchange(
        source,
        Purpose.HEARTBEAT,
        stamp,
        new Offer(1, slotCount, slotCount, 0, NOW_MS, update, null, 0, 0, 10_000),
        null);
  }

  private Sender createSender(Role role) {
    Address address = network.getAddress(random.nextInt(6_000), 1);
    return new ScriptedClient.FixedSender(
        ++lastPeerId, role, new Endpoint(address.high(), address.low(), 0));
  }

  private Reply sendExchange(
      Sender sender, Purpose purpose, Stamp echo, Offer offer, Demand demand) {
    Reply reply =
        shard.handleExchange(
            sender,
            new Exchange(0, 1, ++exchangeSequence, purpose, echo, 1, offer, demand, Usage.NONE, 0),
            NOW_MS);
    shard.sealBatch();
    return reply;
  }
}
