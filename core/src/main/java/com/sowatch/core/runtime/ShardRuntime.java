package com.sowatch.core.runtime;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.admission.AdmissionController;
import com.sowatch.core.admission.LoadMeter;
import com.sowatch.core.member.ClockReading;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logic of one serving thread: its queue of datagrams, admission, and the shards that it leads.
 * Methods are for that thread unless they say otherwise.
 *
 * <p>A reply waits for its batch anyway, so the thread does not wake for each datagram. It drains
 * the socket, proposes a batch, and leaves the socket unread until the next batch is due.
 */
public final class ShardRuntime<D extends ReceivedDatagram> {
  /** The most datagrams that wait in the queue. */
  public static final int QUEUE_CAPACITY = DatagramQueue.CAPACITY;

  /** A transport ends a read after this many datagrams. */
  public static final int MAX_READ_COUNT = 1_024;

  private static final int IDLE_CYCLE_MS = 100;
  private static final int RELEASE_INTERVAL_MS = 5;
  private static final int LOAD_PERIOD_MS = 1_000;

  /** A timer that fires later than this has waited for a processor. */
  private static final int TIMER_TOLERANCE_MS = 2;

  /**
   * The socket is read again, and commits are handled, after this many groups of datagrams. A full
   * read is longer, so an empty queue implies an empty socket.
   */
  private static final int MAX_GROUP_COUNT_PER_READ = 4;

  final NodeContext node;
  final Scheduler scheduler;
  final RuntimeObserver observer;
  final ClientTransport<D> transport;
  private final BatchInterval interval;
  private final LoadMeter meter;
  private final RandomGenerator random;
  final AdmissionController admission;
  private final DatagramQueue<D> received;
  private final HeldExchanges held = new HeldExchanges();

  /** A thread rarely leads more than one shard. The array is replaced at each change. */
  private volatile ShardLeader[] leaders = {};

  private volatile ThreadLoad load = ThreadLoad.IDLE;
  private volatile double datagramRate;
  private volatile List<Integer> lateShardIds = List.of();
  private long loadPublishedMs;
  private long lastCycleMs;
  private boolean isCycleScheduled;
  private boolean isReleaseScheduled;
  private boolean isIdleTimerRunning;
  private boolean isReadPaused;
  private boolean isQueueTaskScheduled;

  /** The queue holds more of a burst than the receive buffer, so reading goes before handling. */
  private boolean isReadUnfinished;

  // Of the current read.
  private int readCount;
  private double discardedShare;

  /** {@code maxReadPauseMs} is how long the receive buffer lasts under the highest load. */
  public ShardRuntime(
      NodeContext node,
      Scheduler scheduler,
      ClientTransport<D> transport,
      int maxReadPauseMs,
      RuntimeObserver observer,
      RandomGenerator random) {
    this.node = node;
    this.scheduler = scheduler;
    this.transport = transport;
    this.observer = observer;
    interval = new BatchInterval(node.batchIntervalMs, maxReadPauseMs);
    this.random = random;
    lastCycleMs = scheduler.readMs();
    meter = new LoadMeter(observer::onBusy, lastCycleMs);
    admission = new AdmissionController(meter, node.capacity, random, lastCycleMs);
    received =
        new DatagramQueue<>(this::prefetchMembers, this::handleDatagram, this::discardDatagram);
  }

  /**
   * Builds the leader of {@code term} from {@code table}, for {@link #startLeadership}. That is
   * slow, so any thread may call it.
   */
  public ShardLeader createLeader(
      int shardId,
      long term,
      ShardTable table,
      List<ClockReading> readings,
      ShardLog log,
      Authenticator authenticator,
      ShardObserver shardObserver,
      RandomGenerator shardRandom) {
    long nowMs = scheduler.readMs();
    Shard shard =
        new Shard(
            shardId,
            term,
            table,
            node.topology,
            Objects.requireNonNull(node.routing),
            authenticator,
            shardObserver,
            shardRandom,
            nowMs);
    shard.inheritStamps(readings);
    return new ShardLeader(shardId, shard, log, this, nowMs);
  }

  /** Ends any earlier term of the leader's shard. */
  public void startLeadership(ShardLeader leader) {
    stopLeadership(leader.shardId);
    leaders =
        Stream.concat(Stream.of(leaders), Stream.of(leader))
            .sorted(Comparator.comparingInt(each -> each.shardId))
            .toArray(ShardLeader[]::new);
    long nowMs = scheduler.readMs();
    admission.recordLeadershipStart(nowMs);
    if (leaders.length == 1) {
      loadPublishedMs = nowMs;
    }
    runCycle(nowMs);
    if (!isIdleTimerRunning) {
      runIdleTimer();
    }
  }

  public void stopLeadership(int shardId) {
    if (getLedShardIds().contains(shardId)) {
      admission.recordLeadershipEnd(scheduler.readMs());
    }
    Stream.of(leaders).filter(leader -> leader.shardId == shardId).forEach(ShardLeader::endTerm);
    leaders =
        Stream.of(leaders).filter(leader -> leader.shardId != shardId).toArray(ShardLeader[]::new);
    if (leaders.length == 0) {
      load = ThreadLoad.IDLE;
      datagramRate = 0;
      lateShardIds = List.of();
    }
  }

  /** Returns the shard's leader if it is serving here. */
  public @Nullable ShardLeader findLeader(int shardId) {
    for (ShardLeader leader : leaders) {
      if (leader.shardId == shardId) {
        return leader.isServing() ? leader : null;
      }
    }
    return null;
  }

  /** Returns the sender that one of the led shards has retained for {@code peerId}. */
  public @Nullable Sender findSender(long peerId) {
    for (ShardLeader leader : leaders) {
      Sender sender = leader.findSender(peerId);
      if (sender != null) {
        return sender;
      }
    }
    return null;
  }

  /** May be called from any thread. */
  public List<Integer> getLedShardIds() {
    return Stream.of(leaders).map(leader -> leader.shardId).toList();
  }

  /** May be called from any thread. */
  public ThreadLoad getLoad() {
    return load;
  }

  /** Returns the load's exchanges a second that are datagrams. May be called from any thread. */
  public double getDatagramRate() {
    return datagramRate;
  }

  /** Returns the shards whose commits have long been late. May be called from any thread. */
  public List<Integer> getLateShardIds() {
    return lateShardIds;
  }

  /** May be called from any thread. Its limits are current only while the thread leads a shard. */
  public AdmissionController getAdmissionController() {
    return admission;
  }

  /** Queues a datagram of the current read. */
  public void addDatagram(D datagram) {
    if (readCount++ == 0) {
      discardedShare = node.capacity.sendThrottle.getDiscardedShare(scheduler.readMs());
    }
    if (discardedShare > 0
        && !datagram.claimsServerRole()
        && random.nextDouble() < discardedShare) {
      discardDatagram(datagram);
    } else {
      meter.recordReceipt(datagram.getReceivedMs());
      received.addDatagram(datagram);
    }
  }

  /** Ends a read, which may have left datagrams in the socket. */
  public void finishRead(boolean isSocketEmpty) {
    node.capacity.sendThrottle.recordReceipts(readCount);
    readCount = 0;
    // A read of probes or forgeries has added no datagram.
    meter.recordIdleTime(scheduler.readMs());
    isReadUnfinished = !isSocketEmpty && !received.isFull();
    serveQueue();
  }

  /** Handles an authenticated exchange that did not arrive as a datagram. */
  public void submitExchange(Sender sender, Exchange exchange) {
    meter.recordIdleTime(scheduler.readMs());
    meter.recordHandling();
    handleExchange(sender, exchange);
    requestCycle(0);
    meter.recordBusyTime(scheduler.readMs());
  }

  /** Handles an authenticated exchange, during {@link ClientTransport#openDatagram}. */
  public void handleExchange(Sender sender, Exchange exchange) {
    admission.recordExchange();
    if (!isAwaitingLeader(exchange.shardId())
        || !held.tryHold(sender, exchange, scheduler.readMs())) {
      answerExchange(sender, exchange);
    } else if (!isReleaseScheduled) {
      isReleaseScheduled = true;
      scheduler.scheduleTask(this::releaseHeldExchanges, getReleaseIntervalMs());
    }
  }

  /**
   * Forwards an authenticated signal, during {@link ClientTransport#openDatagram}.
   *
   * @return false if it was dropped
   */
  public boolean forwardSignal(long senderId, Signal signal) {
    ShardLeader leader = findLeader(signal.getShardId());
    Batch.AddressedNotice addressed =
        leader == null ? null : leader.routeSignal(senderId, signal, scheduler.readMs());
    if (addressed != null) {
      transport.sendNotice(addressed.recipient(), addressed.notice());
    }
    return addressed != null;
  }

  /** Replies go first, so that a viewer opens its router before its source punches. */
  void sendBatch(ReplyBuffer replies, Batch batch) {
    meter.recordIdleTime(scheduler.readMs());
    replies.sendReplies();
    for (Batch.AddressedNotice addressed : batch.notices()) {
      transport.sendNotice(addressed.recipient(), addressed.notice());
    }
    transport.flush();
    meter.recordBusyTime(scheduler.readMs());
  }

  private void serveQueue() {
    if (leaders.length == 0 && admission.isFollowerShed(scheduler.readMs())) {
      received.discardViewers();
    }
    // A slow thread takes smaller groups, or its commits and its newest datagrams would wait.
    double groupMs = (double) interval.getIntervalMs() / MAX_GROUP_COUNT_PER_READ;
    int groupSize = (int) Math.max(1, groupMs / meter.getRequestCostMs());
    for (int i = 0; i < MAX_GROUP_COUNT_PER_READ && !isReadUnfinished && !received.isEmpty(); i++) {
      received.handleGroup(groupSize, scheduler.readMs());
      meter.recordBusyTime(scheduler.readMs());
    }
    transport.flush();
    boolean isDrained = received.isEmpty();
    if (isDrained) {
      if (!interval.isEarlyRead(scheduler.toSharedTime(scheduler.readMs()))) {
        // Before a pause, this is the last chance to fill the batch.
        requestCycle(interval.getReadPauseMs());
      }
    } else if (meter.getBacklogMs() >= interval.getIntervalMs()) {
      // A shorter backlog is one batch, which a cycle here would split into two.
      requestCycle(0);
    }
    long nowMs = scheduler.readMs();
    meter.recordBusyTime(nowMs);
    if (isDrained) {
      meter.endBacklog();
      if (!isReadPaused) {
        pauseReading(nowMs);
      }
    } else if (!isQueueTaskScheduled) {
      // No further datagram may arrive.
      isQueueTaskScheduled = true;
      scheduler.scheduleTask(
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

  /** All threads of all nodes resume together, so replication handles their batches together. */
  private void pauseReading(long nowMs) {
    // A follower fills no batch, and after a move its hint is on the path of each list.
    int maxPauseMs = leaders.length == 0 ? getReleaseIntervalMs() : Integer.MAX_VALUE;
    long resumeMs = nowMs + interval.computeReadDelayMs(scheduler.toSharedTime(nowMs), maxPauseMs);
    isReadPaused = true;
    transport.setReading(false);
    scheduler.scheduleTask(
        () -> {
          long resumedMs = scheduler.readMs();
          meter.recordIdleTime(Math.min(resumedMs, resumeMs + TIMER_TOLERANCE_MS));
          meter.recordWaitTime(resumedMs);
          isReadPaused = false;
          transport.setReading(true);
        },
        resumeMs - nowMs);
  }

  /** A follower's wake-ups fall with the square of the factor, to about those of a leader. */
  private int getReleaseIntervalMs() {
    return RELEASE_INTERVAL_MS * admission.getBatchFactor() * admission.getBatchFactor();
  }

  private void handleDatagram(D datagram) {
    meter.recordHandling();
    transport.openDatagram(datagram);
    transport.releaseDatagram(datagram);
  }

  private void discardDatagram(D datagram) {
    observer.onDatagramDiscarded();
    transport.releaseDatagram(datagram);
  }

  private void prefetchMembers(long[] peerIds, int count) {
    for (ShardLeader leader : leaders) {
      leader.prefetchMembers(peerIds, count);
    }
  }

  private boolean isAwaitingLeader(int shardId) {
    return findLeader(shardId) == null && node.isElectionLikely(shardId);
  }

  private void releaseHeldExchanges() {
    meter.recordIdleTime(scheduler.readMs());
    boolean hasMore =
        held.releaseExchanges(this::isAwaitingLeader, this::answerExchange, scheduler.readMs());
    transport.flush();
    requestCycle(0);
    meter.recordBusyTime(scheduler.readMs());
    isReleaseScheduled = !held.isEmpty();
    if (isReleaseScheduled) {
      scheduler.scheduleTask(this::releaseHeldExchanges, hasMore ? 0 : getReleaseIntervalMs());
    }
  }

  private void answerExchange(Sender sender, Exchange exchange) {
    Reply refusal = dispatchExchange(sender, exchange, scheduler.readMs());
    if (refusal != null) {
      // It is not held, but delays the batches.
      node.capacity.sendThrottle.reserveDatagrams(1, scheduler.readMs());
      transport.sendReply(sender, refusal);
    }
  }

  private @Nullable Reply dispatchExchange(Sender sender, Exchange exchange, long nowMs) {
    ShardLeader leader = findLeader(exchange.shardId());
    if (leader == null || leader.isStalled(nowMs)) {
      return node.refuseAsNonLeader(exchange);
    }
    leader.countExchange(sender, exchange);
    admission.recordTransit(sender, exchange, nowMs);
    admission.recordLoss(sender.getPeerId(), sender.getRole(), exchange, nowMs);
    // Every join of a split title comes to its home shard first. A redirect costs as much as a
    // refusal and adds no member, so it is not shed.
    Reply redirect = leader.redirectJoin(sender, exchange);
    if (redirect != null) {
      return redirect;
    }
    int paceMs = admission.getPaceMs(sender);
    Refusal overloaded =
        admission.findRefusal(
            exchange.purpose(), leader.getStanding(sender, exchange, nowMs), nowMs);
    Reply refusal =
        overloaded == null
            ? leader.handleExchange(sender, exchange, paceMs, nowMs)
            : Reply.refuse(exchange, overloaded, null);
    if (refusal != null) {
      leader.recordRefusal(sender, exchange, refusal, nowMs);
    }
    return refusal == null ? null : refusal.withPace(paceMs);
  }

  /** Runs a cycle now if one is due within {@code maxAdvanceMs}, else schedules it. */
  private void requestCycle(int maxAdvanceMs) {
    long nowMs = scheduler.readMs();
    long delayMs = lastCycleMs + interval.getIntervalMs() - nowMs;
    if (delayMs <= maxAdvanceMs) {
      runCycle(nowMs);
    } else if (!isCycleScheduled) {
      isCycleScheduled = true;
      scheduler.scheduleTask(
          () -> {
            isCycleScheduled = false;
            runCycle(scheduler.readMs());
          },
          delayMs);
    }
  }

  private void runIdleTimer() {
    isIdleTimerRunning = leaders.length > 0;
    if (isIdleTimerRunning) {
      long nowMs = scheduler.readMs();
      int idleCycleMs = Math.max(IDLE_CYCLE_MS, 2 * interval.getIntervalMs());
      if (nowMs - lastCycleMs >= idleCycleMs) {
        runCycle(nowMs);
      }
      if (nowMs - loadPublishedMs >= LOAD_PERIOD_MS) {
        publishLoad(nowMs);
      }
      scheduler.scheduleTask(this::runIdleTimer, lastCycleMs + idleCycleMs - nowMs);
    }
  }

  private void runCycle(long nowMs) {
    lastCycleMs = nowMs;
    if (leaders.length > 0) {
      admission.recordCpuTime(scheduler.readCpuMs(), nowMs);
    }
    admission.updateAdmission(nowMs);
    interval.updateInterval(datagramRate, admission.getUtilization(), admission.getBatchFactor());
    for (ShardLeader leader : leaders) {
      leader.runCycle(admission.getAdmission(), nowMs);
    }
  }

  private void publishLoad(long nowMs) {
    Map<Integer, Double> rates = new HashMap<>();
    int datagramCount = 0;
    for (ShardLeader leader : leaders) {
      ShardLeader.ExchangeCounts counts = leader.takeExchangeCounts(nowMs);
      rates.put(leader.shardId, 1_000.0 * counts.exchangeCount() / (nowMs - loadPublishedMs));
      datagramCount += counts.datagramCount();
    }
    datagramRate = 1_000.0 * datagramCount / (nowMs - loadPublishedMs);
    meter.recordIdleTime(nowMs);
    load = new ThreadLoad(admission.getUtilization(), Map.copyOf(rates));
    lateShardIds =
        Stream.of(leaders)
            .filter(leader -> leader.hasLateCommits(nowMs))
            .map(leader -> leader.shardId)
            .toList();
    loadPublishedMs = nowMs;
  }
}
