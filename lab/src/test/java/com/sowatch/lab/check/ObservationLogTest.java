package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObservationLogTest {
  @Test
  void returnsEveryKindUnchangedAndIsReusable() {
    List<Holding> holdings =
        IntStream.range(0, 200).mapToObj(i -> new Holding(i, RangeSet.of(0, 1, 5, 6 + i))).toList();
    List<Observation> expected =
        List.of(
            new Observation.SlotsReported(1, -2, true, 3),
            new Observation.MessageSent(1, 2, 3, holdings),
            new Observation.MessageSent(1, 2, 3, List.of()),
            new Observation.HoldingsAcknowledged(1, 2, 3, List.of(new Holding(4, RangeSet.EMPTY))),
            new Observation.SlotsAcknowledged(1, 2, 3),
            new Observation.SourceListed(1, 2, 3, 4, 5, 6, 7, 8),
            new Observation.LeaseGranted(1, 2, 3, 4, 5, 6, 7),
            new Observation.LeaseReleased(1, 2, 3, 4),
            new Observation.CorruptionReported(1, 2, 3, 4, 5));
    var log = new ObservationLog();

    for (int round = 0; round < 2; round++) {
      expected.forEach(log::addObservation);
      List<Observation> actual = new ArrayList<>();
      log.drainTo(actual);
      assertThat(actual).isEqualTo(expected);
    }
  }
}
