package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.RendezvousNotice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PunchSchedulerTest {
  private static final long INCARNATION = 9;
  private static final Endpoint VIEWER = Endpoint.parse("198.51.100.7:40000");

  private final RecordingPathEnvironment environment = new RecordingPathEnvironment();
  private final PunchScheduler scheduler = new PunchScheduler(environment, INCARNATION);

  @Test
  void noticeCausesThreePunchesHoweverOftenItIsReplayed() {
    var notice = new RendezvousNotice(INCARNATION, 77, 2, 900, VIEWER);
    for (long nowMs = 0; nowMs < 60_000; nowMs += 10) {
      scheduler.onNotice(notice, 1, nowMs);
      scheduler.poll(nowMs);
      assertThat(environment.punches.isEmpty()).isEqualTo(nowMs < 100);
    }

    assertThat(environment.punches)
        .hasSize(3)
        .containsOnly(new RecordingPathEnvironment.SentPunch(VIEWER, 77, false));
  }

  @ParameterizedTest
  @CsvSource({"8, 10000, 1", "9, 5999, 1", "9, 11001, 1", "9, 10000, 0"})
  void ignoresNoticeOfAnotherProcessOrTimeOrWithoutSlots(
      long incarnation, long issuedMs, int slotCount) {
    scheduler.onNotice(
        new RendezvousNotice(incarnation, 77, 2, issuedMs, VIEWER), slotCount, 10_000);

    assertThat(scheduler.poll(10_000)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void floodOfDistinctNoticesIsRateLimited() {
    for (long nowMs = 0; nowMs < 10_000; nowMs++) {
      scheduler.onNotice(new RendezvousNotice(INCARNATION, nowMs, 2, nowMs, VIEWER), 2, nowMs);
      scheduler.poll(nowMs);
    }

    assertThat(environment.punches).hasSize(2 * 16 * 3);
  }
}
