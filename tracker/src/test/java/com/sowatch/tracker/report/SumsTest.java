package com.sowatch.tracker.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SumsTest {
  @Test
  void originBytesAreCrossIspBytes() {
    var sums = new Sums();
    assertThat(sums.createRow("control").crossIspShare()).isNull();

    sums.addStratum(Map.of(Measure.ORIGIN_BYTES, 200.0));
    assertThat(sums.createRow("control").crossIspShare()).isEqualTo(1);

    sums.addStratum(Map.of(Measure.ASSIGNED_BYTES, 800.0, Measure.CROSS_ISP_BYTES, 50.0));
    assertThat(sums.createRow("rollout").crossIspShare()).isEqualTo(0.25);
  }
}
