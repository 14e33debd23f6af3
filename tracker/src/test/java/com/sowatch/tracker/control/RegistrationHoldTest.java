package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistrationHoldTest {
  @Test
  void registrationsWaitAfterAFoundingARestartAndANewEpoch() {
    long startNs = Duration.ofSeconds(100).toNanos();
    long retryHoldNs = RegistrationHold.RETRY_HOLD.toNanos();
    long pollHoldNs = RegistrationHold.POLL_HOLD.toNanos();
    assertThat(new RegistrationHold(true, 0).getRemainingNs(0)).isEqualTo(pollHoldNs);
    for (boolean isRestart : List.of(false, true)) {
      var hold = new RegistrationHold(isRestart, 0);
      hold.observeEpoch(0, startNs);
      assertThat(hold.getRemainingNs(startNs)).isEqualTo(retryHoldNs);
      hold.observeEpoch(0, 2 * startNs);
      assertThat(hold.getRemainingNs(2 * startNs)).isNegative();
      hold.observeEpoch(1, 3 * startNs);
      assertThat(hold.getRemainingNs(3 * startNs)).isEqualTo(pollHoldNs);
    }
  }
}
