package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SourceCheckerTest {
  private static final long SOURCE_ID = 9;

  private final Measurements measurements =
      new Measurements(new RecorderSettings(0, 100_000, 0, 1, null));

  @Test
  void lagThatTheGeneratorRecoversIsNoSilence() {
    checkObservations(createMessage(10_000, 0, 14_000), createListing(43_000, 0));
    assertThat(measurements.getViolationExamples()).isEmpty();
  }

  @Test
  void silenceInRealTimeIsAViolationAfterALag() {
    checkObservations(createMessage(10_000, 0, 14_000), createListing(44_100, 0));
    assertThat(measurements.getViolationExamples())
        .map(Violation::promise)
        .contains(Promise.SILENCE);
  }

  @Test
  void messageToAnotherShardDoesNotEndTheSilence() {
    checkObservations(
        createMessage(10_000, 0, 0), createMessage(29_000, 1, 0), createListing(30_100, 0));
    assertThat(measurements.getViolationExamples())
        .map(Violation::promise)
        .contains(Promise.SILENCE);
  }

  private void checkObservations(Observation... observations) {
    new SourceChecker(measurements).checkObservations(List.of(observations));
  }

  private static Observation createMessage(long timeMs, int shardId, int clockLagMs) {
    return new Observation.MessageSent(timeMs, SOURCE_ID, shardId, List.of(), clockLagMs);
  }

  private static Observation createListing(long timeMs, int shardId) {
    return new Observation.SourceListed(timeMs, SOURCE_ID, shardId, 1, timeMs, 0, 0, 0, 0);
  }
}
