package com.sowatch.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortBlockTest {
  /** The last of the Fetch standard's bad ports. */
  private static final int HIGHEST_BLOCKED_PORT = 10_080;

  private static final int FIRST_EPHEMERAL_PORT = 16_384;

  @Test
  void everyBlockLiesAboveThePortsThatBrowsersRefuseAndBelowTheEphemeralRange() {
    assertThat(IntStream.range(0, PortBlock.BLOCK_COUNT).map(PortBlock::getFirstPort))
        .allMatch(port -> port > HIGHEST_BLOCKED_PORT)
        .allMatch(port -> port + PortBlock.PORT_COUNT < FIRST_EPHEMERAL_PORT);
  }
}
