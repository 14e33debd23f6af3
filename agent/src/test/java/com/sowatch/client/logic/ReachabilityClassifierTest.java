package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityClassifierTest {
  private static final int ALTERNATE_PORT = 9_999;

  private final RecordingPathEnvironment environment = new RecordingPathEnvironment();
  private final ReachabilityClassifier classifier = new ReachabilityClassifier(environment, 1);
  private TrackerDirectory directory = createDirectory(3);
  private Endpoint mapped = Endpoint.parse("198.51.100.7:40000");
  private Reachability router = Reachability.INDEPENDENT_MAPPING;
  private Predicate<Endpoint> isTrackerUp = ignored -> true;
  private long nowMs;
  private int answeredCount;

  /** A firewalled public address is the second case: only the filter tells it from the first. */
  @ParameterizedTest
  @CsvSource({
    "OPEN, 3", "INDEPENDENT_MAPPING, 3", "DEPENDENT_MAPPING, 3",
    "OPEN, 1", "INDEPENDENT_MAPPING, 1", "DEPENDENT_MAPPING, 1"
  })
  void classifiesWithTwoProbes(Reachability expected, int trackerCount) {
    router = expected;
    directory = createDirectory(trackerCount);
    runFor(10_000);
    assertThat(environment.probes).as("before the first acknowledgement").isEmpty();

    classifier.onMapping(mapped, 0, nowMs);
    runFor(100);

    assertThat(classifier.getReachability()).isEqualTo(expected);
    runFor(300_000);
    assertThat(environment.probes).hasSize(2);
  }

  @Test
  void changedMappingIsClassifiedAgain() {
    classifier.onMapping(mapped, 0, nowMs);
    runFor(10_000);
    assertThat(classifier.onMapping(mapped, 0, nowMs)).isFalse();

    router = Reachability.DEPENDENT_MAPPING;
    assertThat(classifier.onMapping(mapped.withPort(1_234), 0, nowMs)).isTrue();
    runFor(10_000);
    assertThat(classifier.getReachability()).isEqualTo(router);

    assertThat(classifier.onMapping(mapped.withPort(2_345), 0, nowMs))
        .as("another leader")
        .isFalse();
    router = Reachability.OPEN;
    mapped = Endpoint.parse("203.0.113.9:40000");
    assertThat(classifier.onMapping(mapped, 0, nowMs)).isTrue();
    runFor(100);
    assertThat(classifier.getReachability()).isEqualTo(router);
    assertThat(environment.probes).hasSize(6);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void oneLiveTrackerOfThreeSuffices(int liveIndex) {
    router = Reachability.DEPENDENT_MAPPING;
    isTrackerUp = directory.getRoute(0).replicas().get(liveIndex)::hasSameAddress;
    classifier.onMapping(mapped, 0, nowMs);

    runFor(30_000);

    assertThat(classifier.getReachability()).isEqualTo(router);
  }

  @Test
  void unansweredProbesStopAndPacedOnesWait() {
    isTrackerUp = ignored -> false;
    classifier.onMapping(mapped, 8_000, nowMs);
    runFor(7_900);
    assertThat(environment.probes).isEmpty();

    runFor(50_000);

    assertThat(classifier.getReachability()).isEqualTo(Reachability.UNKNOWN);
    assertThat(environment.probes).hasSize(8);
  }

  @Test
  void replayedReflectionChangesNothing() {
    classifier.onMapping(mapped, 0, nowMs);
    runFor(10_000);
    long oldId = environment.probes.get(0).probe().id();
    mapped = mapped.withPort(5);
    classifier.onMapping(mapped, 0, nowMs);
    runFor(100);

    classifier.onReflection(new Reflection(oldId, mapped, true, 0), nowMs);

    assertThat(classifier.getReachability()).isEqualTo(Reachability.INDEPENDENT_MAPPING);
  }

  private void runFor(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 20) {
      while (answeredCount < environment.probes.size()) {
        answerProbe(environment.probes.get(answeredCount++));
      }
      assertThat(classifier.poll(directory, nowMs)).isGreaterThan(nowMs);
    }
  }

  private void answerProbe(RecordingPathEnvironment.SentProbe sent) {
    if (!isTrackerUp.test(sent.tracker())) {
      return;
    }
    Endpoint observed =
        router == Reachability.DEPENDENT_MAPPING
            ? mapped.withPort(Math.floorMod(sent.tracker().hashCode(), 65_536))
            : mapped;
    classifier.onReflection(
        new Reflection(sent.probe().id(), observed, false, ALTERNATE_PORT), nowMs);
    if (router == Reachability.OPEN && sent.probe().isFilterTest()) {
      classifier.onReflection(
          new Reflection(sent.probe().id(), observed, true, ALTERNATE_PORT), nowMs);
    }
  }

  private static TrackerDirectory createDirectory(int trackerCount) {
    return new TrackerDirectory(
        1,
        List.of(
            IntStream.range(0, trackerCount)
                .mapToObj(i -> Endpoint.fromIpv4(i + 1, 7_400))
                .toList()));
  }
}
