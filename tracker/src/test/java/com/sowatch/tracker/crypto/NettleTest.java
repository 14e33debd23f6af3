package com.sowatch.tracker.crypto;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

final class NettleTest {
  @Test
  void missingLibraryFailsWithTheSwitchAndTheLoadersError() {
    assertThatIllegalStateException()
        .isThrownBy(() -> Nettle.loadLibrary("libnettle-missing.so"))
        .withMessageContainingAll("sowatch.nettle", "Cannot open library: libnettle-missing.so")
        .withCauseInstanceOf(IllegalArgumentException.class);
  }
}
