package com.sowatch.core.admission;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one serving thread's exchanges are refused for overload, and how long the
 * others' senders wait. The limit is the lower of the thread's capacity and its {@link
 * TrackerCapacity}. It is recomputed once in each cycle, so an exchange costs only counting.
 * Confined to the thread, unless a method says otherwise. See journal/overload.md.
 */
public final class AdmissionController {
  /** How an exchange relates to its shard. */
  public enum Standing {
    /** The shard's commits are so late that it takes no more work. */
    BACKLOGGED,
    /** The exchange would add a viewer that has no demand here yet. */
    REGISTRATION,
    ORDINARY
  }

  private static final int MAX_QUEUED_CALL_COUNT = 4_096;

  /** A batch that takes this long to commit means a slow disk or a lost quorum. */
  private static final int MAX_COMMIT_DELAY_MS = 1_000;

  /** A slow disk serves everyone for as long as its replies still reach clients in time. */
  private static final int MAX_BACKLOG_MS = Timing.REPLY_TIMEOUT_MS - 1_000;

  /** Clients repeat their exchanges over such a wait, in ways that look like loss. */
  private static final int MIN_RETRIED_COMMIT_MS = 500;

  /** The threads that a commit wakes in sequence. */
  private static final int COMMIT_WAKE_UP_COUNT = 8;

  /** A thread is saturated once its backlog has left about this much work undone. */
  private static final int SATURATION_MS = 200;

  /** Unlike a policer, a thread that is nearly always busy delays its replies. */
  private static final int USABLE_BUSY_MS_PER_SECOND = 980;

  /** Such a viewer has a fallback shard, and each refusal takes capacity from the members. */
  private static final int REGISTRATION_RETRY_MS = 30_000;

  private static final int MAX_EXCESS_GAP_MS = 5_000;

  private static final int STARVATION_HOLD_MS = 5_000;
  private static final double MAX_FOLLOWER_WORK_SHARE = 0.02;

  /** The longest interval of a viewer, and its first return. */
  static final int REDIRECT_MS = 25_000;

  private final LoadMeter meter;
  private final TrackerCapacity node;
  private final Pacer pacer;
  private final JoinReserve reserve;
  private final CapacityHistory history;
  private final LossSampler lossSampler;
  private final TransitMeter viewerTransit = TransitMeter.createForViewers();

  private final RandomGenerator random;
  private final Semaphore callPermits = new Semaphore(MAX_QUEUED_CALL_COUNT);
  private boolean isSaturated;
  private int batchFactor = 1;
  private int maxCommitDelayMs = MAX_COMMIT_DELAY_MS;
  private TrafficSample sample = new TrafficSample();
  private volatile Admission admission = Admission.OPEN;

  /** Retries after a saturated processor or a slow commit are no sign of a packet limit. */
  private long retriesExplainedUntilMs = Long.MIN_VALUE;

  /** Until then, the clients of a shard that this thread has led still come here first. */
  private long redirectEndMs = Long.MIN_VALUE;

  /** Until then, a new leader's burst and cold code say nothing about its lasting load. */
  private long takeoverEndMs = Long.MIN_VALUE;

  // The first and the latest of a series of registrations that exceeded the allowance.
  private long excessStartMs;
  private long lastExcessMs = Long.MIN_VALUE;

  public AdmissionController(
      LoadMeter meter, TrackerCapacity node, RandomGenerator random, long nowMs) {
    this.random = random;
    this.meter = meter;
    this.node = node;
    lossSampler = new LossSampler(node.retryQuota);
    pacer = new Pacer(nowMs);
    reserve = new JoinReserve(nowMs);
    history = new CapacityHistory(nowMs);
  }

  /**
   * Reserves a position in the thread's task queue for an exchange that is no datagram. May be
   * called from any thread.
   *
   * @return the refusal if the queue is full; else null, and {@link #dequeueCall} must follow
   */
  public @Nullable Refusal enqueueCall(Purpose purpose, RandomGenerator callerRandom) {
    return callPermits.tryAcquire() ? null : createRefusal(purpose, callerRandom);
  }

  public void dequeueCall() {
    callPermits.release();
  }

  /** Returns the refusal of an exchange for a shard that this thread leads, or null to admit it. */
  public @Nullable Refusal findRefusal(Purpose purpose, Standing standing, long nowMs) {
    return switch (standing) {
      case BACKLOGGED -> createRefusal(purpose, random);
      case REGISTRATION -> findRegistrationRefusal(nowMs);
      case ORDINARY -> findJoinRefusal(purpose);
    };
  }

  /** Returns OVERLOADED with a jittered retry time, which is short only if a piece may be due. */
  private static Refusal createRefusal(Purpose purpose, RandomGenerator random) {
    int minRetryMs =
        switch (purpose) {
          case JOIN -> 2_000;
          case AUDIT, HEARTBEAT -> 1_000;
          case REFRESH, REPAIR -> 250;
        };
    return new Refusal(RefusalReason.OVERLOADED, random.nextInt(minRetryMs, 3 * minRetryMs));
  }

  /** May be called from any thread. */
  public Admission getAdmission() {
    return admission;
  }

  /** Returns the thread's busy share, or the demand over the capacity if that is higher. */
  public double getUtilization() {
    return Math.max(meter.getUtilization(), admission.utilization());
  }

  /** Returns the multiple of the configured batch interval that the tracker can afford. */
  public int getBatchFactor() {
    return batchFactor;
  }

  /** Returns the commit delay from which a shard is {@link Standing#BACKLOGGED}. */
  public int getMaxBacklogMs() {
    return Math.max(MAX_BACKLOG_MS, maxCommitDelayMs);
  }

  /** Call in each cycle with the age of a shard's oldest uncommitted batch. */
  public void recordCommitWait(long waitMs, long nowMs) {
    if (waitMs >= MIN_RETRIED_COMMIT_MS) {
      retriesExplainedUntilMs = nowMs + Timing.REPLY_TIMEOUT_MS;
    }
  }

  /** Returns the commit delay from which another replica should lead. */
  public int getMaxCommitDelayMs() {
    return maxCommitDelayMs;
  }

  /** Call with the interval of each acknowledgement to a viewer. */
  public void recordInterval(int intervalMs) {
    sample.intervalCount++;
    sample.intervalSumMs += intervalMs;
  }

  /** Call for each authenticated exchange, also for one of a shard that is led elsewhere. */
  public void recordExchange() {
    sample.exchangeCount++;
  }

  /** Call for an exchange of a shard that this thread leads. A follower gets only late copies. */
  public void recordTransit(Sender sender, Exchange exchange, long nowMs) {
    Offer offer = exchange.offer();
    if (sender.getRole() != Role.SERVER) {
      sample.promptCount += node.queueEstimator.isPrompt(nowMs - exchange.echo().timeMs()) ? 1 : 0;
      if (offer != null && sender.usesDatagrams()) {
        sample.recordViewerDelay(
            viewerTransit.measureDelayMs(
                sender.getPeerId(), exchange.incarnation(), offer.clockMs(), nowMs));
      }
    } else if (offer != null && sender.usesDatagrams() && !isSaturated) {
      node.recordServerClock(sender.getPeerId(), exchange, offer.clockMs(), nowMs);
    }
  }

  /** Call for an exchange of a shard that this thread leads. Other retries were lost elsewhere. */
  public void recordLoss(long peerId, Role role, Exchange exchange, long nowMs) {
    sample.serverExchangeCount += role == Role.SERVER ? 1 : 0;
    lossSampler.sampleExchange(peerId, role == Role.SERVER, exchange, sample, nowMs);
  }

  /** Returns the refusal of an exchange that must be shed, or null. Only joins and audits are. */
  private @Nullable Refusal findJoinRefusal(Purpose purpose) {
    if (purpose != Purpose.JOIN && purpose != Purpose.AUDIT) {
      return null;
    }
    if (sample.admittedJoinCount < admission.joinAllowance()) {
      sample.admittedJoinCount++;
      return null;
    }
    sample.refusedJoinCount++;
    return createRefusal(purpose, random);
  }

  /**
   * A registration counts as a join, but passes in a burst. No descriptor delays its repetition, so
   * the retry time grows.
   */
  private @Nullable Refusal findRegistrationRefusal(long nowMs) {
    if (findJoinRefusal(Purpose.JOIN) == null) {
      return null;
    }
    if (nowMs > lastExcessMs + MAX_EXCESS_GAP_MS) {
      excessStartMs = nowMs;
    }
    lastExcessMs = nowMs;
    if (nowMs - excessStartMs < Pacer.BURST_MS) {
      return null;
    }
    int retryMs = (int) Math.min(4 * (nowMs - excessStartMs), REGISTRATION_RETRY_MS);
    return new Refusal(RefusalReason.OVERLOADED, random.nextInt(retryMs, 2 * retryMs));
  }

  /** Every list may need a server, so servers are never paced. */
  public int getPaceMs(Sender sender) {
    return sender.getRole() == Role.SERVER
        ? 0
        : admission.computePaceMs(Math.max(0, sample.exchangeCount - 1));
  }

  /** Call in each cycle of a thread that leads a shard, with the thread's CPU time. */
  public void recordCpuTime(long cpuMs, long nowMs) {
    // With a processor for each thread, the time goes to a hypervisor or to other processes.
    if (meter.detectStarvation(cpuMs, nowMs) && node.hasProcessorShortage()) {
      node.starvedUntilMs = nowMs + STARVATION_HOLD_MS;
    }
  }

  public void recordLeadershipStart(long nowMs) {
    takeoverEndMs = nowMs + REDIRECT_MS;
  }

  public void recordLeadershipEnd(long nowMs) {
    redirectEndMs = nowMs + REDIRECT_MS;
  }

  /**
   * Returns whether a thread that leads no shard must discard its datagrams. They are the retries
   * that overloaded leaders have dropped, and redirecting them would take those leaders' CPU time.
   * A former leader's are first attempts, which need their redirects.
   */
  public boolean isFollowerShed(long nowMs) {
    return nowMs < node.starvedUntilMs
        && nowMs >= redirectEndMs
        && meter.getWorkShare() > MAX_FOLLOWER_WORK_SHARE;
  }

  public void updateAdmission(long nowMs) {
    batchFactor = node.updateBatchFactor(nowMs);
    maxCommitDelayMs =
        Math.min(
            MAX_COMMIT_DELAY_MS + COMMIT_WAKE_UP_COUNT * node.getSchedulingDelayMs(),
            Timing.REPLY_TIMEOUT_MS);
    isSaturated = meter.getBacklogMs() * meter.getUnhandledShare() > SATURATION_MS;
    double capacity = USABLE_BUSY_MS_PER_SECOND / meter.getRequestCostMs();
    Admission own = pacer.addSample(sample, capacity, isSaturated, nowMs);
    history.addSample(capacity, nowMs);
    boolean isRefilling = own.isOpen() || nowMs < takeoverEndMs;
    reserve.addSample(sample, pacer.getPollsPerExchange(), isRefilling, nowMs);
    // A join adds load for minutes, so it waits for a lasting shortage, not for a slow second.
    if (nowMs < takeoverEndMs || pacer.getMeanRate() < Pacer.JOIN_LOAD * history.getPeak()) {
      own = reserve.addJoins(own);
    }
    if (isSaturated) {
      retriesExplainedUntilMs = nowMs + Timing.REPLY_TIMEOUT_MS;
    }
    // Behind a saturated device, slow commits are themselves a sign of the packet limit.
    sample.isThrottled = node.sendThrottle.isSaturated(nowMs);
    if (nowMs < retriesExplainedUntilMs && !sample.isThrottled) {
      sample.retryCount = 0;
    }
    Admission shared = node.addSample(sample, nowMs);
    // A cycle is itself limited by the processor, whose cost per request is unreliable when cold.
    admission =
        new Admission(
            Math.max(own.paceMs(), shared.paceMs()),
            (own.paceMs() > shared.paceMs() ? own : shared).paceStepMs(),
            own.joinAllowance() == 0 ? 0 : shared.joinAllowance(),
            Math.min(own.joinsPerSecond(), shared.joinsPerSecond()),
            Math.max(shared.utilization(), own.paceMs() > 0 ? own.utilization() : 0),
            Math.max(own.queueMs(), shared.queueMs()));
    sample = new TrafficSample();
  }
}
