package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  @Test
  void floodOfJoinsTakesOnlyWhatHeartbeatsAndRepairsLeave() {
    var controller = new AdmissionController(10_000, new SplittableRandom(1), 0);
    int admittedJoinCount = 0;
    for (long nowMs = 0; nowMs < 10_000; nowMs++) {
      for (int i = 0; i < 22; i++) {
        Refusal refusal = controller.admitExchange(Purpose.JOIN, nowMs);
        admittedJoinCount += refusal == null && nowMs >= 1_000 ? 1 : 0;
      }
      for (int i = 0; i < 8; i++) {
        assertThat(controller.admitExchange(i == 0 ? Purpose.REPAIR : Purpose.HEARTBEAT, nowMs))
            .isNull();
      }
    }
    assertThat(admittedJoinCount).isBetween(8_000, 18_000);
  }

  @Test
  void refusesEvenHeartbeatsBeyondTheLimitWithARetryTime() {
    var controller = new AdmissionController(100, new SplittableRandom(1), 0);
    IntStream.range(0, 1_000).forEach(_ -> controller.admitExchange(Purpose.HEARTBEAT, 0));

    Refusal refusal = controller.admitExchange(Purpose.HEARTBEAT, 0);
    assertThat(refusal.reason()).isEqualTo(RefusalReason.OVERLOADED);
    assertThat(refusal.retryAfterMs()).isPositive();
  }
}
