package com.sowatch.server.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HandshakePacerTest {
  @Test
  void spacesHandshakesAndRefusesBeyondTwoSeconds() {
    var pacer = new HandshakePacer(1);

    assertThat(LongStream.generate(() -> pacer.reserveStart(-5)).limit(4))
        .containsExactly(0L, 1_000_000_000L, 2_000_000_000L, HandshakePacer.REFUSED);
    assertThat(pacer.reserveStart(3_000_000_000L)).isZero();
  }
}
