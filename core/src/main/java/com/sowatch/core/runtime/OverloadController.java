package com.sowatch.core.runtime;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One serving thread's answer to overload, of its own processor or of its tracker. It decides once
 * in each cycle, so an exchange costs only counting. Confined to the thread.
 */
public final class OverloadController {
  private final LoadMeter meter;
  private final NodeAdmission node;
  private final Pacer pacer;

  /** By hash, the peers whose retries have counted, each mixed with its second. */
  private final long[] retrierKeys = new long[1 << 12];

  private TrafficSample sample = new TrafficSample();
  private volatile Admission admission = Admission.OPEN;

  /** Retries after a saturated processor, such as a cold one, are no sign of a packet limit. */
  private long retriesExplainedUntilMs = Long.MIN_VALUE;

  OverloadController(LoadMeter meter, NodeAdmission node, long nowMs) {
    this.meter = meter;
    this.node = node;
    pacer = new Pacer(nowMs);
  }

  /** Returns OVERLOADED with a jittered retry time, which is short only if a piece may be due. */
  public static Refusal createRefusal(Purpose purpose, RandomGenerator random) {
    int minRetryMs =
        switch (purpose) {
          case JOIN -> 2_000;
          case AUDIT, HEARTBEAT -> 1_000;
          case REFRESH, REPAIR -> 250;
        };
    return new Refusal(RefusalReason.OVERLOADED, random.nextInt(minRetryMs, 3 * minRetryMs));
  }

  Admission getAdmission() {
    return admission;
  }

  /** Call for each authenticated exchange, also for one of a shard that is led elsewhere. */
  void recordExchange() {
    sample.exchangeCount++;
  }

  /** Call for an exchange of a shard that this thread leads. Other retries were lost elsewhere. */
  void recordLoss(long peerId, Exchange exchange, long nowMs) {
    if (exchange.isRetry() && tryAddRetrier(peerId, nowMs)) {
      sample.retryCount++;
      sample.retriedJoinCount += exchange.purpose() == Purpose.JOIN ? 1 : 0;
    }
  }

  /** Returns the refusal of an exchange that must be shed, or null. Only joins and audits are. */
  @Nullable Refusal findRefusal(Purpose purpose, RandomGenerator random) {
    if (purpose != Purpose.JOIN && purpose != Purpose.AUDIT) {
      return null;
    }
    Admission current = admission;
    if (sample.admittedJoinCount < current.joinAllowance()) {
      sample.admittedJoinCount++;
      return null;
    }
    sample.refusedJoinCount++;
    // The retries of refused viewers pass no descriptor, so the join share has to slow them here.
    double retryMs = createRefusal(purpose, random).retryAfterMs() / current.joinShare();
    return new Refusal(
        RefusalReason.OVERLOADED,
        (int) Math.min(retryMs, random.nextDouble(0.5, 1) * Pacer.MAX_PACE_MS));
  }

  /** Every list may need a server, so servers are never paced. */
  int getPaceMs(Sender sender) {
    return sender.getRole() == Role.SERVER ? 0 : admission.paceMs();
  }

  void updateAdmission(long nowMs) {
    // The senders of the datagrams that the thread has not reached will need a time too.
    double costMs = meter.getRequestCostMs() * (1 + meter.getUnhandledShare());
    Admission own = pacer.addSample(sample, costMs, nowMs);
    if (meter.getUtilization() > 1 - 2 * Pacer.RESERVE) {
      retriesExplainedUntilMs = nowMs + own.paceMs() + PacketLimitEstimator.WINDOW_MS;
    }
    if (nowMs < retriesExplainedUntilMs) {
      sample.retryCount = 0;
      sample.retriedJoinCount = 0;
    }
    Admission shared = node.addSample(sample, nowMs);
    // A cycle is itself limited by the processor, whose cost per request is unreliable when cold.
    admission =
        new Admission(
            Math.max(own.paceMs(), shared.paceMs()),
            own.joinAllowance() == 0 ? 0 : shared.joinAllowance(),
            Math.min(own.joinShare(), shared.joinShare()));
    sample = new TrafficSample();
  }

  /** A peer counts about once a second, so that one lossy or lying client cannot set a limit. */
  private boolean tryAddRetrier(long peerId, long nowMs) {
    long hash = Hashing.mixBits(peerId);
    int index = (int) hash & (retrierKeys.length - 1);
    long previousKey = retrierKeys[index];
    retrierKeys[index] = hash + nowMs / 1_000;
    return retrierKeys[index] != previousKey;
  }
}
