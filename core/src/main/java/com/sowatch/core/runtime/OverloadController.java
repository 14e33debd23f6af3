package com.sowatch.core.runtime;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import java.util.random.RandomGenerator;

/**
 * One serving thread's answer to overload, of its own processor or of its tracker. It decides once
 * in each cycle, so an exchange costs only counting. Confined to the thread.
 */
public final class OverloadController {
  private final LoadMeter meter;
  private final NodeAdmission node;
  private final Pacer pacer;
  private TrafficSample sample = new TrafficSample();
  private volatile Admission admission = Admission.OPEN;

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
  void recordLoss(Exchange exchange) {
    if (exchange.isRetry()) {
      sample.retryCount++;
      sample.retriedJoinCount += exchange.purpose() == Purpose.JOIN ? 1 : 0;
    }
  }

  /** Returns false if the exchange must be refused. Only joins and audits are. */
  boolean tryAdmitExchange(Purpose purpose) {
    if (purpose != Purpose.JOIN && purpose != Purpose.AUDIT) {
      return true;
    }
    boolean isAdmitted = sample.admittedJoinCount < admission.joinAllowance();
    if (isAdmitted) {
      sample.admittedJoinCount++;
    } else {
      sample.refusedJoinCount++;
    }
    return isAdmitted;
  }

  /** Every list may need a server, so servers are never paced. */
  int getPaceMs(Sender sender) {
    return sender.getRole() == Role.SERVER ? 0 : admission.paceMs();
  }

  void updateAdmission(long nowMs) {
    Admission own =
        pacer.addSample(sample, meter.getRequestCostMs(), meter.getUnhandledShare(), nowMs);
    Admission shared = node.addSample(sample, nowMs);
    // A cycle is itself limited by the processor, whose cost per request is unreliable when cold.
    admission =
        new Admission(
            Math.max(own.paceMs(), shared.paceMs()),
            own.joinAllowance() == 0 ? 0 : shared.joinAllowance(),
            Math.min(own.joinShare(), shared.joinShare()));
    sample = new TrafficSample();
  }
}
