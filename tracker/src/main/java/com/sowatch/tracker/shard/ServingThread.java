package com.sowatch.tracker.shard;

import com.sowatch.core.AdmissionController;
import com.sowatch.core.Batch;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.crypto.Ciphers;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop with its own port, and the shards that it leads. A datagram is read, opened,
 * handled and answered on this thread; other threads see only whole batches.
 *
 * <p>A reply waits for its batch anyway, so the thread does not wake for each datagram. It drains
 * the socket, proposes a batch, and leaves the socket unread until the next batch is due.
 */
final class ServingThread implements UdpSocket.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingThread.class);

  private static final int IDLE_CYCLE_MS = 100;

  /** A timer that fires later than this has waited for a processor. */
  private static final int TIMER_TOLERANCE_MS = 2;

  /**
   * The socket is read again, and commits are handled, after this many groups of datagrams. A full
   * read is longer, so an empty queue implies an empty socket.
   */
  private static final int MAX_GROUP_COUNT_PER_READ = 4;

  private static final int MAX_WAITING_CALL_COUNT = 4_096;

  /** Linux charges about 1 KB for a datagram; this covers 200,000 a second. */
  private static final int RECEIVED_BYTES_PER_MS = 200_000;

  private static final int MIN_RECEIVE_BUFFER_BYTES = 4 << 20;
  private static final LogThrottle BUFFER_WARNING_THROTTLE = new LogThrottle();

  private final NodeState node;
  private final EventLoop loop;
  private final UdpSocket socket;
  private final int readPauseMs;
  private final LoadMeter meter;
  private final SaturationDetector saturation;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALL_COUNT);
  private final DatagramQueue received;

  /** Changed only on the loop. */
  private final Map<Integer, ShardLeader> leaders = new ConcurrentHashMap<>();

  private KeyRing keyRing;
  private TrackerCodec codec;
  private GrantChecker grants;
  private long lastCycleMs = MonotonicClock.readMs();
  private boolean isCycleScheduled;
  private boolean isIdleTimerRunning;
  private boolean isReadPaused;
  private boolean isQueueTaskScheduled;
  private int readCount;

  /** The queue holds more of a burst than the receive buffer, so reading goes before handling. */
  private boolean isReadUnfinished;

  private long dropsCountedMs = lastCycleMs;
  private int countedDrops;

  ServingThread(NodeState node, EventLoop loop, UdpSocket socket) {
    this.node = node;
    this.loop = loop;
    this.socket = socket;
    keyRing = node.keyRing;
    codec = new TrackerCodec(keyRing, Ciphers.createConfigured());
    grants = new GrantChecker(keyRing);
    meter = new LoadMeter(node.metrics.addBusyCounter(), lastCycleMs);
    saturation = new SaturationDetector(meter, new SplittableRandom());
    received =
        new DatagramQueue(
            this::prefetchMembers,
            this::handleDatagram,
            () -> node.metrics.drops.incrementCount(DropCause.SATURATED));
    int bufferBytes = socket.getReceiveBufferBytes();
    readPauseMs =
        Math.clamp(bufferBytes / RECEIVED_BYTES_PER_MS, 1, node.settings.batchIntervalMs());
    if (bufferBytes < MIN_RECEIVE_BUFFER_BYTES && BUFFER_WARNING_THROTTLE.tryAcquire()) {
      LOGGER.info(
          "The UDP receive buffer has {} bytes; for heavy load, set net.core.rmem_max to 16777216",
          bufferBytes);
    }
  }

  // Called from other threads.

  /** Runs {@code task} on the loop. The caller bounds the number of its waiting tasks. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task, because the data plane has closed", e);
    }
  }

  void startReceiving() {
    socket.startReceiving(this);
  }

  void startLeadership(ShardLeader leader) {
    execute(() -> {
      leaders.put(leader.shardId, leader);
      runCycle(MonotonicClock.readMs());
      if (!isIdleTimerRunning) {
        runIdleTimer();
      }
    });
  }

  void stopLeadership(int shardId) {
    execute(() -> {
      ShardLeader leader = leaders.remove(shardId);
      if (leader != null) {
        leader.endTerm();
      }
    });
  }

  Set<Integer> getLedShardIds() {
    return leaders.keySet();
  }

  <T> CompletableFuture<T> callShard(int shardId, ShardFunction<T> function) {
    if (!callPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new ShardUnavailableException("shard " + shardId + " has too many calls waiting"));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          callPermits.release();
          ShardLeader leader = findLeader(shardId);
          if (leader == null) {
            throw new ShardUnavailableException("this tracker does not lead shard " + shardId);
          }
          return leader.callShard(function);
        },
        loop);
  }

  void submitExchange(
      AuthorizedExchange request, Endpoint origin, CompletableFuture<Reply> future) {
    Exchange exchange = request.getExchange();
    FutureSender sender = new FutureSender(request.getCredential(), origin, future);
    if (!callPermits.tryAcquire()) {
      node.metrics.exchanges.incrementCount(exchange.purpose());
      sendReply(sender, refuseAsOverloaded(exchange), null);
      return;
    }
    execute(() -> {
      callPermits.release();
      meter.recordIdleTime(MonotonicClock.readMs());
      handleExchange(sender, request);
      requestCycle(0);
      meter.recordBusyTime(MonotonicClock.readMs());
    });
  }

  // Called on the loop.

  @Override
  public void onDatagram(ByteBuffer datagram, InetSocketAddress origin) {
    long nowMs = MonotonicClock.readMs();
    meter.startBacklog(nowMs);
    readCount++;
    received.addDatagram(datagram, Endpoint.fromSocketAddress(origin), nowMs);
  }

  @Override
  public void onReadComplete() {
    isReadUnfinished =
        readCount >= UdpSocket.Capacity.LARGE.getMaxReadCount() && !received.isFull();
    readCount = 0;
    serveQueue();
  }

  private void serveQueue() {
    for (int i = 0; i < MAX_GROUP_COUNT_PER_READ && !isReadUnfinished && !received.isEmpty(); i++) {
      received.handleGroup(MonotonicClock.readMs());
      meter.recordBusyTime(MonotonicClock.readMs());
    }
    socket.flush();
    boolean isDrained = received.isEmpty();
    if (isDrained) {
      // Before a pause, this is the last chance to fill the batch.
      requestCycle(readPauseMs);
    } else if (meter.getBacklogMs() >= node.settings.batchIntervalMs()) {
      // A shorter backlog is one batch, which a cycle here would split into two.
      requestCycle(0);
    }
    long nowMs = MonotonicClock.readMs();
    meter.recordBusyTime(nowMs);
    if (isDrained) {
      meter.endBacklog();
      if (!isReadPaused) {
        pauseReading(nowMs);
      }
    } else if (!isQueueTaskScheduled) {
      // No further datagram may arrive. Unlike a plain task, a scheduled one lets a read go first.
      isQueueTaskScheduled = true;
      scheduleTask(
          () -> {
            isQueueTaskScheduled = false;
            if (!received.isEmpty()) {
              serveQueue();
            }
            isReadUnfinished = false;
          },
          0);
    }
  }

  void sendReplies(List<Batch.AddressedReply> replies) {
    meter.recordIdleTime(MonotonicClock.readMs());
    for (Batch.AddressedReply addressed : replies) {
      Refusal refusal = addressed.reply().refusal();
      if (refusal != null && refusal.reason() == RefusalReason.NO_SOURCE) {
        meter.recordShortage();
      }
      sendReply((ClientSender) addressed.recipient(), addressed.reply(), addressed.datagram());
    }
    socket.flush();
    meter.recordBusyTime(MonotonicClock.readMs());
  }

  /** Returns null for a recipient that is not answered with a datagram. */
  byte @Nullable [] sealReply(ClientSender recipient, Reply reply) {
    if (!(recipient instanceof DatagramSender)) {
      return null;
    }
    ByteBuffer sealed = codec.sealReply(recipient.getPeerId(), recipient.getSessionKey(), reply);
    byte[] datagram = new byte[sealed.remaining()];
    sealed.get(datagram);
    return datagram;
  }

  /** All threads of a node resume together, so replication handles their batches in one wake-up. */
  private void pauseReading(long nowMs) {
    long resumeMs = nowMs + readPauseMs - nowMs % readPauseMs;
    isReadPaused = true;
    socket.setReading(false);
    scheduleTask(
        () -> {
          long resumedMs = MonotonicClock.readMs();
          meter.recordIdleTime(Math.min(resumedMs, resumeMs + TIMER_TOLERANCE_MS));
          meter.recordBusyTime(resumedMs);
          isReadPaused = false;
          socket.setReading(true);
        },
        resumeMs - nowMs);
  }

  private void prefetchMembers(long[] peerIds, int count) {
    for (ShardLeader leader : leaders.values()) {
      leader.prefetchMembers(peerIds, count);
    }
  }

  private void handleDatagram(ByteBuffer datagram, Endpoint origin) {
    AuthorizedExchange request;
    try {
      adoptKeyRing();
      request = codec.openExchange(datagram, System.currentTimeMillis() / 1_000);
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, origin.toSocketAddress());
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        writeDatagram(codec.sealExpiryNotice(datagram), origin.toSocketAddress());
      }
      return;
    }
    var sender = new DatagramSender(request.getCredential(), origin, datagram.remaining());
    handleExchange(sender, request);
  }

  private void handleExchange(ClientSender sender, AuthorizedExchange request) {
    Exchange exchange = request.getExchange();
    node.metrics.exchanges.incrementCount(exchange.purpose());
    adoptKeyRing();
    Refusal denial =
        grants.findRefusal(
            request, node.policy.withdrawnTitleIds(), System.currentTimeMillis() / 1_000);
    Reply refusal =
        denial != null
            ? Reply.refuse(exchange, denial, null)
            : dispatchExchange(sender, exchange, MonotonicClock.readMs());
    if (refusal == null) {
      meter.recordAdmission(exchange.purpose());
    } else {
      meter.recordRefusal();
      sendReply(sender, refusal, sealReply(sender, refusal));
    }
  }

  private @Nullable Reply dispatchExchange(ClientSender sender, Exchange exchange, long nowMs) {
    ShardLeader leader = findLeader(exchange.shardId());
    if (leader == null || leader.isStalled(nowMs)) {
      // A hint costs as much as a refusal, and would bring the join back at once.
      Refusal refusal =
          exchange.purpose() == Purpose.JOIN ? saturation.findMisdirectedJoinRefusal() : null;
      return refusal == null
          ? node.refuseAsNonLeader(exchange)
          : Reply.refuse(exchange, refusal, null);
    }
    // Every join of a split title comes to its home shard first. A redirect costs as much as a
    // refusal and adds no member, so it is not shed.
    Reply redirect = leader.redirectJoin(sender, exchange);
    if (redirect != null) {
      return redirect;
    }
    if (leader.isBacklogged(nowMs)) {
      return refuseAsOverloaded(exchange);
    }
    Refusal refusal = saturation.findRefusal(exchange.purpose(), sender.getPeerId());
    if (refusal == null) {
      refusal = node.admitExchange(exchange.purpose(), nowMs);
    }
    return refusal == null
        ? leader.handleExchange(sender, exchange, nowMs)
        : Reply.refuse(exchange, refusal, null);
  }

  private static Reply refuseAsOverloaded(Exchange exchange) {
    Refusal refusal =
        AdmissionController.createRefusal(exchange.purpose(), ThreadLocalRandom.current());
    return Reply.refuse(exchange, refusal, null);
  }

  private void sendReply(ClientSender recipient, Reply reply, byte @Nullable [] sealed) {
    node.metrics.recordReply(reply);
    switch (recipient) {
      case FutureSender sender -> sender.completeReply(reply);
      case DatagramSender sender -> {
        ByteBuffer datagram = ByteBuffer.wrap(Objects.requireNonNull(sealed));
        if (datagram.remaining() > Datagrams.MAX_AMPLIFICATION * sender.requestLength) {
          node.metrics.drops.incrementCount(DropCause.OVERSIZED);
        } else {
          writeDatagram(datagram, sender.getReplyAddress());
        }
      }
    }
  }

  private void writeDatagram(ByteBuffer datagram, InetSocketAddress recipient) {
    if (!socket.write(datagram, recipient)) {
      node.metrics.drops.incrementCount(DropCause.SEND_QUEUE_FULL);
    }
  }

  private @Nullable ShardLeader findLeader(int shardId) {
    ShardLeader leader = leaders.get(shardId);
    return leader != null && leader.isServing() ? leader : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private void adoptKeyRing() {
    if (keyRing != node.keyRing) {
      keyRing = node.keyRing;
      grants = new GrantChecker(keyRing);
      codec = new TrackerCodec(keyRing, Ciphers.createConfigured());
    }
  }

  /** Runs a cycle now if one is due within {@code maxAdvanceMs}, else schedules it. */
  private void requestCycle(int maxAdvanceMs) {
    long nowMs = MonotonicClock.readMs();
    int intervalMs = node.settings.batchIntervalMs() * saturation.getBatchFactor();
    long delayMs = lastCycleMs + intervalMs - nowMs;
    if (delayMs <= maxAdvanceMs) {
      runCycle(nowMs);
    } else if (!isCycleScheduled) {
      isCycleScheduled = true;
      scheduleTask(
          () -> {
            isCycleScheduled = false;
            runCycle(MonotonicClock.readMs());
          },
          delayMs);
    }
  }

  private void runIdleTimer() {
    isIdleTimerRunning = !leaders.isEmpty();
    if (isIdleTimerRunning) {
      long nowMs = MonotonicClock.readMs();
      if (nowMs - lastCycleMs >= IDLE_CYCLE_MS) {
        runCycle(nowMs);
      }
      scheduleTask(this::runIdleTimer, lastCycleMs + IDLE_CYCLE_MS - nowMs);
    }
  }

  private void runCycle(long nowMs) {
    lastCycleMs = nowMs;
    for (ShardLeader leader : leaders.values()) {
      leader.runCycle(nowMs);
    }
    if (nowMs - dropsCountedMs >= 1_000) {
      dropsCountedMs = nowMs;
      int drops = socket.getDropCount();
      node.metrics.drops.addCount(
          DropCause.RECEIVE_BUFFER_FULL, Integer.toUnsignedLong(drops - countedDrops));
      countedDrops = drops;
    }
  }

  private void scheduleTask(Runnable task, long delayMs) {
    loop.schedule(task, delayMs, TimeUnit.MILLISECONDS)
        .addListener(result -> {
          if (!result.isSuccess() && !result.isCancelled()) {
            LOGGER.error("A timer of a serving thread failed", result.cause());
          }
        });
  }
}
