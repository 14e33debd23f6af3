package com.sowatch.tracker.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SumsTest {
  @Test
  void originBytesAreCrossIspBytes() {
    var sums = new Sums();
    assertThat(sums.createRow("control").crossIspShare()).isNull();

    sums.addValue(Measure.ORIGIN_BYTES, 200);
    assertThat(sums.createRow("control").crossIspShare()).isEqualTo(1);

    sums.addValue(Measure.ASSIGNED_BYTES, 800);
    sums.addValue(Measure.CROSS_ISP_BYTES, 50);
    assertThat(sums.createRow("rollout").crossIspShare()).isEqualTo(0.25);
  }
}
