package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitRealignerTest {
  @ParameterizedTest
  @CsvSource({"47, false", "32, true", "24, true"})
  void removalOfManyPidsOutdatesSplits(int remainingCount, boolean isOutdated) {
    MapTopology original = createTopology(48);
    MapTopology smaller = original.deriveVersion(2, createTopology(remainingCount).getMaps());

    assertThat(SplitRealigner.CodeSample.fromTopology(original).isOutdatedBy(smaller))
        .isEqualTo(isOutdated);
  }

  private static MapTopology createTopology(int pidCount) {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < pidCount; group++) {
      builder.addPid("isp%d:%02d".formatted(group / 8, group), "10." + group + ".0.0/16");
    }
    return builder.setCosts((source, target) -> source / 8 == target / 8 ? 1 : 50).build(1);
  }
}
