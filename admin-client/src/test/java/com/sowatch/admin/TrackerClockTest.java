package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.net.URI;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrackerClockTest {
  private long nowMs = 1_234;
  private long localErrorSeconds;
  private final TrackerClock clock =
      new TrackerClock(() -> getTrueTime().plusSeconds(localErrorSeconds), () -> nowMs);

  @ParameterizedTest
  @ValueSource(longs = {7_200, -7_200, 60, -1_700_000_000})
  void trackersOverruleAWrongLocalClock(long errorSeconds) {
    localErrorSeconds = errorSeconds;
    assertThat(clock.instant()).isEqualTo(getTrueTime().plusSeconds(errorSeconds));

    recordResponse(1, 0);

    assertClockIsRight();
    assertThat(clock.measureOffsetSeconds()).isCloseTo(errorSeconds, within(1L));
  }

  @Test
  void stepOfTheLocalClockDuringAnOutageHasNoEffect() {
    recordResponse(1, 0);
    nowMs += 86_400_000;
    localErrorSeconds = 7_200;

    assertClockIsRight();
  }

  @Test
  void oneWrongTrackerIsOutvoted() {
    recordResponse(1, 7_200);
    recordResponse(2, 0);
    assertClockIsRight();
    recordResponse(3, 0);
    localErrorSeconds = 7_200;
    recordResponse(1, 7_200);

    assertClockIsRight();
  }

  @Test
  void surveyIsDueAtTheStartAfterADisagreementAndPeriodically() {
    recordResponse(1, 0);
    assertThat(clock.tryStartSurvey()).isTrue();
    recordResponse(2, 2);
    assertThat(clock.tryStartSurvey()).isFalse();
    recordResponse(3, 60);
    assertThat(clock.tryStartSurvey()).isTrue();
    nowMs += 300_000;
    assertThat(clock.tryStartSurvey()).isTrue();
  }

  @Test
  void responseThatWaitedInAPausedProcessIsIgnored() {
    recordResponse(1, 0);
    Instant date = getTrueTime();
    long sentMs = nowMs;
    nowMs += 120_000;

    clock.recordDate(URI.create("https://tracker-1"), date, sentMs);

    assertClockIsRight();
  }

  @Test
  void removedTrackersLoseTheirVotes() {
    recordResponse(1, 7_200);
    recordResponse(2, 7_200);
    nowMs += 600_001;
    recordResponse(3, 0);

    assertClockIsRight();
  }

  private Instant getTrueTime() {
    return Instant.parse("2030-01-01T00:00:00Z").plusMillis(nowMs);
  }

  private void recordResponse(int trackerId, long errorSeconds) {
    Instant date = getTrueTime().plusSeconds(errorSeconds).truncatedTo(ChronoUnit.SECONDS);
    clock.recordDate(URI.create("https://tracker-" + trackerId), date, nowMs - 10);
  }

  private void assertClockIsRight() {
    assertThat(clock.instant()).isCloseTo(getTrueTime(), within(1, ChronoUnit.SECONDS));
  }
}
