package com.sowatch.tracker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.admission.SendThrottle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceLossSamplerTest {
  private static final String COUNTERS =
      """
      Inter-|   Receive                                                |  Transmit
       face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
        eth0:123456789    70    0    9    0     0          0         0     9000    %d    0    %d    0     0       0          0
       veth1:    6000      60    0    0    0     0          0         0     8000      80    0    %d    0     0       0          0
      """;

  private final SendThrottle throttle = new SendThrottle();
  private int congestionCount;

  @TempDir Path directory;

  @Test
  void onlyNewDropsOfTheBusiestDeviceStartTheThrottle() throws IOException {
    Path file = directory.resolve("dev");
    var sampler = new DeviceLossSampler(file, throttle, () -> congestionCount++);
    sampler.sampleLoss();

    Files.writeString(file, COUNTERS.formatted(1_000, 900, 0));
    sampler.sampleLoss();
    Files.writeString(file, COUNTERS.formatted(2_000, 900, 500));
    throttle.reserveDatagrams(1_000, 0);
    sampler.sampleLoss();
    assertThat(isThrottling()).isFalse();
    assertThat(congestionCount).isZero();

    Files.writeString(file, COUNTERS.formatted(3_000, 1_000, 500));
    sampler.sampleLoss();
    assertThat(isThrottling()).isTrue();
    assertThat(congestionCount).isOne();
  }

  private boolean isThrottling() {
    throttle.reserveDatagrams(1_000, 0);
    return throttle.reserveDatagrams(1_000, 0) > 0;
  }
}
