package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchStretchTest {
  private final BatchStretch stretch = new BatchStretch();

  @Test
  void factorRisesWithTheDelayAtOnce() {
    assertThat(IntStream.of(0, 4, 5, 10, 20, 900).map(delayMs -> stretch.updateFactor(delayMs, 0)))
        .containsExactly(1, 1, 2, 4, 8, 8);
  }

  @Test
  void factorHalvesEveryTwoSecondsWithoutDelay() {
    stretch.updateFactor(100, 0);

    assertThat(IntStream.rangeClosed(1, 7).map(second -> stretch.updateFactor(0, 1_000L * second)))
        .containsExactly(8, 4, 4, 2, 2, 1, 1);
  }
}
