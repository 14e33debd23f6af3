package com.sowatch.tracker.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportDeduplicatorTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  private final List<ViewingCounters> counters = new ArrayList<>();
  private final List<ReportDeduplicator> trackers = new ArrayList<>();
  private final Set<Integer> silentIds = new HashSet<>();
  private long nowMs;

  /** It runs between a tracker's query and its decision. */
  private Runnable concurrentAction = () -> {};

  @BeforeEach
  void startTrackers() {
    for (int nodeId : NODE_IDS) {
      counters.add(new ViewingCounters(new ViewingRows()));
      trackers.add(new ReportDeduplicator(nodeId, counters.getLast(), () -> nowMs));
    }
    nowMs += 60_000;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportCountsOnceWhereverItIsRepeated(int seed) {
    var random = new Random(seed);
    for (int id = 0; id < 1_000; id++) {
      receiveReport(random.nextInt(3), id, random.nextBoolean(), 0);
      for (int i = random.nextInt(3); i > 0; i--) {
        nowMs += random.nextInt(1_000);
        resolveReports(random.nextInt(3));
        receiveReport(random.nextInt(3), id, true, 2);
      }
    }
    runSeconds(3);

    assertCounts(1_000, 0);
  }

  @Test
  void reportThatArrivesDuringAnotherTrackersQueryCountsOnce() {
    receiveReport(2, 1, true, 0);
    nowMs += ReportDeduplicator.MIN_PENDING_MS;
    concurrentAction =
        () -> {
          concurrentAction = () -> {};
          receiveReport(0, 1, true, 0);
          nowMs += ReportDeduplicator.MIN_PENDING_MS;
          resolveReports(0);
        };
    resolveReports(2);
    runSeconds(2);

    assertCounts(1, 0);
  }

  @Test
  void reportWaitsForATrackerThatIsBrieflySilent() {
    receiveReport(0, 1, false, 0);
    silentIds.add(0);
    receiveReport(1, 1, true, 0);
    runSeconds(8);
    silentIds.clear();
    runSeconds(1);

    assertCounts(1, 0);
  }

  @Test
  void reportIsAPossibleDuplicateIfATrackerIsSilentOrYoungerThanIt() {
    receiveReport(1, 1, true, 60);
    runSeconds(1);
    assertCounts(1, 1);

    silentIds.add(0);
    receiveReport(1, 2, true, 0);
    runSeconds(ReportDeduplicator.MAX_PENDING_MS / 1_000);
    assertCounts(2, 2);
  }

  /** Tracker 1 leads the shard, which takes the repetition for new. Tracker 0 may count first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedReportCountsOnceIfItsShardAcceptsTheRepetition(boolean isRefusedTwice) {
    receiveReport(1, 1, true, 0);
    if (isRefusedTwice) {
      receiveReport(0, 1, true, 0);
    }
    runSeconds(3);
    var report = new ViewingReport(7, 0, 0, 0, 0, 0, 1, 0, 0, 0, false, 1, 4);
    var received =
        new ReceivedReport(Hashing.mixBits(1), MapTopology.EMPTY, 0, true, report, false);
    trackers.get(1).addReport(received, counters.get(1));
    runSeconds(3);

    assertCounts(1, 0);
  }

  @Test
  void historyCoversExactlyTheRetainedIds() {
    var ids = new RecentReportIds(ReportDeduplicator.MAX_COUNTED_ID_COUNT, () -> nowMs);
    for (int i = 0; i < 1_500_000; i++) {
      nowMs++;
      ids.addId(Hashing.mixBits(nowMs));
    }

    assertThat(ids.getHistoryMs()).isBetween(700_000L, 1_100_000L);
    for (long timeMs = nowMs - ids.getHistoryMs(); timeMs <= nowMs; timeMs += 97) {
      assertThat(ids.containsId(Hashing.mixBits(timeMs))).isTrue();
    }
    assertThat(ids.containsId(Hashing.mixBits(nowMs - 1_400_000))).isFalse();
  }

  /** Its hardest case is open: a killed tracker takes the ids of its scraped counts with it. */
  @Test
  @ExpectedFailure("repeated-report")
  void reportOfAKilledTrackerCountsOnce() {
    receiveReport(0, 1, false, 0);
    silentIds.add(0);
    receiveReport(1, 1, true, 0);
    runSeconds(60);

    assertThat(sumMeasure(Measure.STARTUP_COUNT)).isEqualTo(1);
  }

  private void receiveReport(int nodeId, int id, boolean isPossibleDuplicate, int ageSeconds) {
    var report = new ViewingReport(0, 0, 0, 0, 0, 0, 1, 0, 0, 0, false, 1, ageSeconds);
    var received =
        new ReceivedReport(
            Hashing.mixBits(id), MapTopology.EMPTY, 0, true, report, isPossibleDuplicate);
    trackers.get(nodeId).addReport(received, counters.get(nodeId));
  }

  private void runSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowMs += 1_000;
      NODE_IDS.stream().filter(id -> !silentIds.contains(id)).forEach(this::resolveReports);
    }
  }

  private void resolveReports(int nodeId) {
    try {
      trackers
          .get(nodeId)
          .resolveReports(
              NODE_IDS,
              (nodeIds, query) -> {
                Map<Integer, ReportDeduplicator.Answer> answers = new HashMap<>();
                nodeIds.stream()
                    .filter(id -> !silentIds.contains(id))
                    .forEach(id -> answers.put(id, trackers.get(id).answerQuery(query)));
                concurrentAction.run();
                return answers;
              });
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void assertCounts(int reportCount, int possibleDuplicateCount) {
    assertThat(sumMeasure(Measure.STARTUP_COUNT)).isEqualTo(reportCount);
    assertThat(sumMeasure(Measure.POSSIBLE_DUPLICATE_COUNT)).isEqualTo(possibleDuplicateCount);
  }

  /** Row 1 is that of the first title. */
  private long sumMeasure(Measure measure) {
    return counters.stream().mapToLong(each -> each.getCount(1, measure)).sum();
  }
}
