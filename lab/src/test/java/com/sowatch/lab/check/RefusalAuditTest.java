package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalAuditTest {
  @ParameterizedTest
  @CsvSource({"7, 29999, 0", "7, 30000, 3", "7, 39999, 3", "7, 40000, 0", "8, 35000, 0"})
  void countsRefusalsOnlyAfterTenIdleSecondsOfAServerWithTheTitle(
      int titleId, long timeMs, long expectedCount) {
    var measurements = new Measurements(new RecorderSettings(0, 60_000, 0, 0, null));
    var titleIds = new BitSet();
    titleIds.set(7);
    var seconds = new BitSet();
    seconds.set(20, 40);
    measurements.availabilities.add(
        new StarvationChecker.Availability(
            1, titleIds.toByteArray(), seconds.toByteArray(), List.of()));
    measurements.noSourceCounts.put(RefusalAudit.createKey(titleId, timeMs), 3L);

    RefusalAudit.countAvoidableRefusals(measurements);

    assertThat(measurements.getTotal(Metric.REFUSALS_BESIDE_IDLE_SERVER)).isEqualTo(expectedCount);
  }
}
