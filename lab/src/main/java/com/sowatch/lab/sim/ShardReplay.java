package com.sowatch.lab.sim;

import com.sowatch.alto.Topology;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.wire.PlaintextCodec;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Repeats a {@link ShardRecorder}'s calls on a shard alone, and measures their CPU time. */
final class ShardReplay {
  /** What the calls have cost since the last reset. */
  static final class Cost {
    long exchangeCount;
    long listCount;
    long exchangeNs;
    long tickNs;
    long applyNs;
    long allocatedBytes;
    long loggedBytes;
  }

  private static final int GROUP_SIZE = 64;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ShardRecorder.Call[] CALLS = ShardRecorder.Call.values();

  final ShardTable table = new ShardTable();
  final ShardDigest digest = new ShardDigest();

  private final ByteBuffer trace;
  private final Topology topology;
  private final RoutingTable routing;
  private final PlaintextCodec codec = new PlaintextCodec();
  private final long startMs;
  private @Nullable Shard shard;
  private long nowMs;

  // The decoded exchanges that have not been handled.
  private final long[] peerIds = new long[GROUP_SIZE];
  private final Sender[] senders = new Sender[GROUP_SIZE];
  private final Exchange[] exchanges = new Exchange[GROUP_SIZE];
  private final int[] pacesMs = new int[GROUP_SIZE];
  private final long[] timesMs = new long[GROUP_SIZE];
  private final @Nullable Reply[] replies = new Reply[GROUP_SIZE];
  private int queuedCount;

  ShardReplay(ByteBuffer trace, World world) {
    this.trace = trace;
    topology = world.getMap(0);
    var endpoints =
        Collections.nCopies(
            world.scenario().trackers().shards(), List.of(TrackerNode.getEndpoint(0)));
    routing = new RoutingTable(new TrackerDirectory(1, endpoints), Map.of());
    trace.get();
    startMs = trace.getLong();
    nowMs = startMs;
    shard = startTerm(1, trace.getLong());
  }

  Shard getShard() {
    return Objects.requireNonNull(shard, "the shard has been dropped");
  }

  void dropShard() {
    shard = null;
  }

  long getElapsedMs() {
    return nowMs - startMs;
  }

  Shard startTerm(long term, long seed) {
    return new Shard(
        0,
        term,
        table,
        topology,
        routing,
        Leadership.AUTHENTICATOR,
        ShardObserver.NONE,
        new SplittableRandom(seed),
        nowMs);
  }

  /** Replays the calls up to the next batch. Returns false at the end of the trace. */
  boolean replayBatch(Cost cost) {
    while (trace.hasRemaining()) {
      ShardRecorder.Call call = CALLS[trace.get()];
      nowMs = trace.getLong();
      if (call != ShardRecorder.Call.EXCHANGE || queuedCount == GROUP_SIZE) {
        handleExchanges(cost);
      }
      switch (call) {
        case EXCHANGE -> queueExchange();
        case WAKE -> getShard().forwardWake(new WakeRequest(trace.getLong(), 0, trace.getInt()));
        case TAKE_LOAD -> {
          long startNs = THREADS.getCurrentThreadCpuTime();
          getShard().takeLoad(nowMs);
          cost.tickNs += THREADS.getCurrentThreadCpuTime() - startNs;
        }
        case TICK -> {
          commitBatch(cost);
          return true;
        }
        default -> throw new IllegalArgumentException("the trace has a second " + call);
      }
    }
    return false;
  }

  private void queueExchange() {
    long peerId = trace.getLong();
    var address = new Endpoint(trace.getLong(), trace.getLong(), trace.getChar());
    peerIds[queuedCount] = peerId;
    senders[queuedCount] = new HostIdentity(peerId, address, trace.getChar());
    pacesMs[queuedCount] = trace.getChar();
    timesMs[queuedCount] = nowMs;
    exchanges[queuedCount++] = codec.decodeExchange(trace, trace.getChar());
  }

  private void handleExchanges(Cost cost) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNs = THREADS.getCurrentThreadCpuTime();
    getShard().prefetchMembers(peerIds, queuedCount);
    for (int i = 0; i < queuedCount; i++) {
      replies[i] = getShard().handleExchange(senders[i], exchanges[i], pacesMs[i], timesMs[i]);
    }
    cost.exchangeNs += THREADS.getCurrentThreadCpuTime() - startNs;
    cost.allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    cost.exchangeCount += queuedCount;
    for (int i = 0; i < queuedCount; i++) {
      Reply reply = replies[i];
      if (reply != null) {
        digest.addReply(reply);
        cost.listCount += reply.list() == null ? 0 : 1;
      }
    }
    queuedCount = 0;
  }

  private void commitBatch(Cost cost) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNs = THREADS.getCurrentThreadCpuTime();
    getShard().tick(nowMs);
    getShard().takeWakeRequests();
    Batch batch = getShard().sealBatch();
    long sealedNs = THREADS.getCurrentThreadCpuTime();
    cost.tickNs += sealedNs - startNs;
    cost.allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    if (batch != null) {
      table.apply(batch.records());
      cost.applyNs += THREADS.getCurrentThreadCpuTime() - sealedNs;
      cost.loggedBytes += batch.records().length;
      digest.addRecords(batch.records());
      batch.notices().forEach(digest::addMessage);
    }
  }
}
