package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** 200 joins a second arrive, each marked as a retry. */
class OverloadControllerTest {
  private static final Exchange RETRIED_JOIN =
      new Exchange(
              0,
              1,
              1,
              Purpose.JOIN,
              Stamp.NONE,
              1,
              null,
              new Demand(1, 0, 1, 1, 0, false, false),
              Usage.NONE,
              0)
          .withRetry(true);

  private final LoadMeter meter = new LoadMeter(_ -> {}, 0);
  private final NodeAdmission node = new NodeAdmission(0);
  private final OverloadController controller = new OverloadController(meter, node, 0);

  @Test
  void retriesOfManyPeersLowerTheJoinShare() {
    runJoins(index -> index, 0);

    assertThat(node.addSample(new TrafficSample(), 20_000).joinShare()).isLessThan(0.01);
  }

  @Test
  void retriesOfOnePeerChangeNothing() {
    runJoins(_ -> 7, 0);

    assertThat(controller.getAdmission()).isEqualTo(new Admission(0, Integer.MAX_VALUE, 1));
  }

  @Test
  void retriesAtSaturatedProcessorSetNoPacketLimit() {
    runJoins(index -> index, 5);

    assertThat(controller.getAdmission().joinAllowance()).isZero();
    assertThat(node.addSample(new TrafficSample(), 20_000).joinAllowance())
        .isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void saturatedProcessorRefusesOnlyJoinsAndAuditsWithRetryTime() {
    runJoins(index -> index, 5);
    var random = new SplittableRandom(1);

    assertThat(Purpose.values())
        .filteredOn(purpose -> controller.findRefusal(purpose, random) != null)
        .containsExactly(Purpose.JOIN, Purpose.AUDIT);
    Refusal refusal = controller.findRefusal(Purpose.JOIN, random);
    assertThat(refusal.reason()).isEqualTo(RefusalReason.OVERLOADED);
    assertThat(refusal.retryAfterMs()).isBetween(10_000, Pacer.MAX_PACE_MS);
  }

  private void runJoins(LongUnaryOperator peerIds, int costMs) {
    var random = new SplittableRandom(1);
    for (long nowMs = 0; nowMs < 20_000; nowMs += 5) {
      meter.recordIdleTime(nowMs);
      meter.recordHandling();
      meter.recordBusyTime(nowMs + costMs);
      controller.recordExchange();
      if (nowMs >= 5_000) {
        controller.recordLoss(peerIds.applyAsLong(nowMs), RETRIED_JOIN, nowMs);
      }
      controller.findRefusal(Purpose.JOIN, random);
      controller.updateAdmission(nowMs);
    }
  }
}
