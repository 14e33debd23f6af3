package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  @Test
  void joinsLeaveReserveForMembers() {
    var limiter = new AdmissionController(1_000, new SplittableRandom(1), 0);
    for (int nowMs = 0; nowMs < 60_000; nowMs++) {
      if (nowMs % 100 < 97) {
        assertThat(limiter.admitExchange(Purpose.REFRESH, nowMs)).isNull();
      }
    }

    assertThat(limiter.admitExchange(Purpose.JOIN, 60_000)).isNotNull();
    assertThat(limiter.admitExchange(Purpose.JOIN, 61_000)).isNull();
  }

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
    // For 9 s, 95% of the limit leaves 1,500 a second, and a join costs two.
    assertThat(admittedJoinCount).isBetween(6_500, 7_000);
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
