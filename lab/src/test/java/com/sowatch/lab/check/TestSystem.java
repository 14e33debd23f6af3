package com.sowatch.lab.check;

import com.google.common.reflect.Reflection;
import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.network.HostRuntime;
import com.sowatch.lab.network.TransferMessage;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Production shards, viewers and servers in virtual time, with hooks at which a test breaks them.
 */
final class TestSystem implements HostRuntime {
  private static final int STEP_MS = 10;
  private static final int SHARD_COUNT = 2;
  private static final TrackerDirectory DIRECTORY =
      new TrackerDirectory(1, Collections.nCopies(SHARD_COUNT, List.of(Endpoint.fromIpv4(1, 1))));
  private static final Authenticator AUTHENTICATOR =
      new Authenticator() {
        @Override
        public long computeCookie(Sender sender) {
          return sender.getPeerId();
        }

        @Override
        public Ticket signTicket(Sender source, Ticket ticket) {
          return ticket;
        }
      };

  private final Map<Integer, List<Runnable>> deliveriesByShardId = new HashMap<>();

  /** Changes an exchange after it was recorded; null drops it. */
  UnaryOperator<Exchange> exchangeFault = exchange -> exchange;

  /** Changes a reply before it is recorded. */
  UnaryOperator<Reply> replyFault = reply -> reply;

  LongUnaryOperator shardClock = nowMs -> nowMs;
  boolean acceptsCorruptPieces;
  boolean ignoresDescriptors;

  private final World world;
  private final RunRecorder recorder;
  private final HostGroup group;
  private final List<ShardTable> tables =
      Stream.generate(ShardTable::new).limit(SHARD_COUNT).toList();
  private final Shard[] shards = new Shard[SHARD_COUNT];
  private long term;

  TestSystem(double protocolViewerShare) {
    Scenario scenario =
        TestScenarios.loadScenario("small.yaml").withProtocolViewerShare(protocolViewerShare);
    world = World.createWorld(scenario, 1);
    recorder =
        new RunRecorder(
            new RecorderSettings(scenario.getWarmUpMs(), scenario.getEndMs(), 0, 1, null), 1);
    group = new HostGroup(world, 0, 1, this, recorder.getPartition(0), this::createLogic);
    electLeaders();
  }

  void runUntil(long endMs) {
    while (group.getNowMs() < endMs) {
      group.runUntil(group.getNowMs() + STEP_MS);
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        shards[shardId].setTopology(world.getMap(group.getNowMs()));
        shards[shardId].tick(getShardTime());
        Batch batch = shards[shardId].sealBatch();
        if (batch != null) {
          tables.get(shardId).apply(batch.records());
          List<Runnable> deliveries = deliveriesByShardId.remove(shardId);
          if (deliveries != null) {
            deliveries.forEach(Runnable::run);
          }
        }
      }
    }
  }

  Measurements finishRun() {
    runUntil(world.scenario().getEndMs());
    return recorder.finish();
  }

  List<byte[]> takeSnapshots() {
    return tables.stream().map(ShardTable::takeSnapshot).toList();
  }

  void restoreSnapshots(List<byte[]> snapshots) {
    IntStream.range(0, SHARD_COUNT)
        .forEach(shardId -> tables.get(shardId).restore(snapshots.get(shardId)));
  }

  /** Rebuilds every shard from its table, in a new term. */
  void electLeaders() {
    term++;
    Arrays.setAll(
        shards,
        shardId ->
            new Shard(
                shardId,
                term,
                tables.get(shardId),
                world.getMap(group.getNowMs()),
                new RoutingTable(DIRECTORY, Map.of()),
                AUTHENTICATOR,
                ShardObserver.NONE,
                new SplittableRandom(term),
                getShardTime()));
  }

  void requestAudits() {
    recorder.getPartition(0).onTrackerFault(group.getNowMs());
  }

  @Override
  public TrackerDirectory getDirectory() {
    return DIRECTORY;
  }

  @Override
  public void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {
    Exchange received = exchangeFault.apply(exchange);
    Reply reply =
        received == null
            ? null
            : shards[exchange.shardId()].handleExchange(sender, received, getShardTime());
    if (reply != null && reply.acknowledgement() == null) {
      deliverReply(sender, reply);
    } else if (reply != null) {
      deliveriesByShardId
          .computeIfAbsent(exchange.shardId(), _ -> new ArrayList<>())
          .add(() -> deliverReply(sender, reply));
    }
  }

  @Override
  public void sendTransferMessage(int hostGroupIndex, TransferMessage message) {
    group.deliverTransferMessage(message);
  }

  private long getShardTime() {
    return shardClock.applyAsLong(group.getNowMs());
  }

  private void deliverReply(Sender recipient, Reply reply) {
    group.deliverReply(recipient.getPeerId(), replyFault.apply(reply), group.getNowMs() + STEP_MS);
  }

  private ViewerLogic createLogic(ViewerLogic.Context context, long nowMs) {
    ViewerLogic logic = ViewerLogic.Factory.SOWATCH.createLogic(context, nowMs);
    return Reflection.newProxy(
        ViewerLogic.class,
        (_, method, arguments) -> {
          if (acceptsCorruptPieces && method.getName().equals("onTransferFinished")) {
            arguments[1] = true;
          } else if (ignoresDescriptors && method.getName().equals("applyDescriptor")) {
            arguments[0] = List.of();
          }
          return method.invoke(logic, arguments);
        });
  }
}
