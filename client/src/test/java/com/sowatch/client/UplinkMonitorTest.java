package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.UplinkMonitor.UploadTotals;
import com.sowatch.protocol.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UplinkMonitorTest {
  private static final int BASE_MS = 20;
  private static final int INTERVAL_MS = 4_000;

  private final UplinkMonitor monitor = new UplinkMonitor(16_000_000);
  private Endpoint tracker = Endpoint.fromIpv4(1, 1);
  private UploadTotals totals = new UploadTotals(0, 0);
  private long nowMs;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "another upload in a deep buffer, 150, true, 8, true",
    "another upload in a shallow buffer, 35, false, 8, true",
    "the queue of its own uploads, 40, true, 12, false",
    "slow viewers, 0, true, 3, false",
    "a busy tracker, 300, true, 19, false",
    "a busy tracker and no uploads, 300, false, 0, false"
  })
  void yieldsOnlyToAFullUplink(
      String cause, int delayMs, boolean isUploading, int megabits, boolean isYieldExpected) {
    sendHeartbeats(1, 0, false, 19);

    sendHeartbeats(2, delayMs, isUploading, megabits);
    assertThat(monitor.isYielding(nowMs)).isFalse();
    sendHeartbeats(1, delayMs, isUploading, megabits);

    assertThat(monitor.isYielding(nowMs)).as(cause).isEqualTo(isYieldExpected);
  }

  @Test
  void yieldsWhileTheQueueStandsAndThenResumes() {
    sendHeartbeats(1, 0, false, 19);
    sendHeartbeats(3, 150, true, 8);

    sendHeartbeats(100, 150, false, 0);

    assertThat(monitor.isYielding(nowMs + UplinkMonitor.YIELD_MS - 1)).isTrue();
    assertThat(monitor.isYielding(nowMs + UplinkMonitor.YIELD_MS)).isFalse();
  }

  @Test
  void aFartherTrackerIsNoQueueAndALongerRouteIsLearned() {
    sendHeartbeats(1, 0, false, 19);
    tracker = Endpoint.fromIpv4(2, 1);
    sendHeartbeats(10, 150, true, 8);
    assertThat(monitor.isYielding(nowMs)).isFalse();

    sendHeartbeats(10, 300, true, 8);
    assertThat(monitor.isYielding(nowMs)).isTrue();

    sendHeartbeats(2 * 3_600_000 / INTERVAL_MS, 300, true, 8);
    assertThat(monitor.isYielding(nowMs)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"19, false", "8, true"})
  void uploadsAreTriedAgainDuringALastingDelay(int megabits, boolean isYieldExpected) {
    sendHeartbeats(1, 0, false, 19);
    sendHeartbeats(3, 150, true, 8);
    sendHeartbeats(11 * 60_000 / INTERVAL_MS, 150, false, 0);
    assertThat(monitor.isYielding(nowMs)).isFalse();

    sendHeartbeats(1, 150, true, megabits);

    assertThat(monitor.isYielding(nowMs)).isEqualTo(isYieldExpected);
  }

  @Test
  void jitterOfALongerRouteDoesNotProlongAYield() {
    sendHeartbeats(1, 0, false, 19);
    sendHeartbeats(3, 150, true, 8);

    while (nowMs < 11 * 60_000) {
      sendHeartbeats(5, 210, false, 0);
      sendHeartbeats(2, 150, false, 0);
    }

    assertThat(monitor.isYielding(nowMs)).isFalse();
  }

  /** Uploads run for a second between heartbeats, unless {@code megabits} is 0. */
  private void sendHeartbeats(int count, int delayMs, boolean isUploading, int megabits) {
    for (int i = 0; i < count; i++) {
      nowMs += INTERVAL_MS;
      totals =
          new UploadTotals(
              totals.byteCount() + megabits * 125_000L,
              totals.busyMs() + (megabits > 0 ? 1_000 : 0));
      monitor.recordRoundTrip(tracker, BASE_MS + delayMs, isUploading, totals, nowMs);
    }
  }
}
