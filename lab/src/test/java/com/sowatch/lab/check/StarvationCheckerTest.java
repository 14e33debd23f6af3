package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.workload.PeerIds;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationCheckerTest {
  private static final int PARTITIONED_LOCATION = 3;

  @ParameterizedTest
  @CsvSource({"3, 35000, 0", "3, 45000, 1", "4, 35000, 1"})
  void partitionExcusesOnlyItsViewersAndItsPeriod(int location, long endMs, int expectedCount) {
    var measurements = new Measurements(new RecorderSettings(0, 60_000, 0, 0, null));
    var all = new BitSet();
    all.set(0, 60);
    var partition = new ViewerPartition(List.of(PARTITIONED_LOCATION), 5_000, 30_000);
    measurements.availabilities.add(
        new StarvationChecker.Availability(
            1, all.toByteArray(), all.toByteArray(), List.of(partition)));
    measurements.starvations.add(
        new StarvationChecker.Starvation(
            PeerIds.createId(2, false, location), 0, 0, 10_000, endMs));

    StarvationChecker.checkStarvations(measurements);

    assertThat(measurements.getViolationCount(Promise.LIVE_SOURCE)).isEqualTo(expectedCount);
  }
}
