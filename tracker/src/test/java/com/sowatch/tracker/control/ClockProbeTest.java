package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.io.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Trackers whose wall clocks differ. */
class ClockProbeTest extends ModelCluster {
  @ParameterizedTest
  @CsvSource({
    "0 7200 7200, 3, its clock is 7200 s ahead of the other trackers'",
    "0 -400 -400 -400 9000, 5, its clock is 400 s behind the other trackers'",
    "0 0 7200, 3, ''",
    "0 300 300, 3, ''",
    "0 3600 7200, 3, ''",
    "0 7200, 3, ''",
    "0 7200, 2, ''",
    "0 0 7200 7200, 4, ''",
    "0, 1, ''"
  })
  void clockIsWrongOnlyIfAMajorityAgreesOnAnotherTime(
      String offsetsSeconds, int memberCount, String expected) {
    List<Long> offsetsMs =
        Arrays.stream(offsetsSeconds.split(" ")).map(text -> 1000 * Long.parseLong(text)).toList();

    assertThat(ClockProbe.describeOffset(offsetsMs, memberCount)).isEqualTo(expected);
  }

  @Test
  void disagreementIsReportedWithoutAMajority() {
    assertThat(ClockProbe.describeDisagreement(List.of(0L, 7_200_000L))).contains("from 1 of");
    assertThat(ClockProbe.describeDisagreement(List.of(0L, 300_000L))).isNull();
  }

  @Test
  void rightClockIsNotBlamedByTwoThatShareAnError() {
    List<Long> offsetsMs = List.of(0L, -7_200_000L, -7_200_000L);

    assertThat(ClockProbe.describeProblem(offsetsMs, 3, List.of(0L)))
        .contains("correct those trackers");
    assertThat(ClockProbe.describeProblem(offsetsMs, 3, List.of(-7_200_000L)))
        .startsWith("its clock is 7200 s behind");
  }

  @Test
  void witnessesDecideBetweenTwoRunningTrackers() {
    assertThat(ClockProbe.describeProblem(List.of(0L, 7_200_000L), 3, List.of(7_200_000L)))
        .startsWith("its clock");
    assertThat(ClockProbe.describeProblem(List.of(0L, -7_200_000L), 3, List.of(0L))).isEmpty();
    assertThat(ClockProbe.describeProblem(List.of(0L, 7_200_000L), 3, List.of())).isEmpty();
    assertThat(ClockProbe.describeProblem(List.of(0L, 7_200_000L), 3, List.of(0L, 7_200_000L)))
        .isEmpty();
  }

  @Test
  void witnessesCannotOverruleAMajorityOrActAlone() {
    assertThat(ClockProbe.describeProblem(List.of(0L, 0L, 7_200_000L), 3, List.of(7_200_000L)))
        .isEmpty();
    assertThat(ClockProbe.describeProblem(List.of(0L), 3, List.of(7_200_000L))).isEmpty();
  }

  @Test
  void trackerWithAWrongClockLosesItsShardsAtOnce() {
    foundCluster(3, 6);
    runUntilBalanced(Set.of());
    wrongClockIds.add(1);

    runPacer(0);

    assertThat(createView().findShardLeaderIds()).doesNotContain(1);
    assertThat(createView().planSuccessors()).doesNotContain(1);
  }

  @Test
  void reportOfThePreviousReleaseHasNoFinding() {
    foundCluster(3, 6);
    ObjectNode json = Json.MAPPER.valueToTree(createView().reports().get(1));
    int fieldCount = json.size();
    json.remove(List.of("is_clock_wrong", "unreachable_shard_ids"));
    assertThat(json.size()).isEqualTo(fieldCount - 2);

    NodeReport report = Json.MAPPER.treeToValue(json, NodeReport.class);

    assertThat(report.isClockWrong()).isFalse();
    assertThat(report.unreachableShardIds()).isEmpty();
  }
}
