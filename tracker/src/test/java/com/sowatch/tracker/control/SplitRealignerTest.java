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

  @ParameterizedTest
  @CsvSource({"87, false", "48, true"})
  void removalOfAddedPidsOutdatesSplits(int remainingCount, boolean isOutdated) {
    MapTopology original = createTopology(48);
    MapTopology larger = original.deriveVersion(2, createTopology(88).getMaps());
    MapTopology smaller = larger.deriveVersion(3, createTopology(remainingCount).getMaps());
    var sample = SplitRealigner.CodeSample.fromTopology(original);
    assertThat(sample.isOutdatedBy(larger)).isFalse();

    assertThat(sample.advanceTo(larger).isOutdatedBy(smaller)).isEqualTo(isOutdated);
  }

  private static MapTopology createTopology(int pidCount) {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < pidCount; group++) {
      builder.addPid("isp%d:%02d".formatted(findIsp(group), group), "10." + group + ".0.0/16");
    }
    return builder
        .setCosts((source, target) -> findIsp(source) == findIsp(target) ? 1 : 50)
        .build(1);
  }

  /** Groups beyond the first 48 extend the last ISP, and so inherit locality codes. */
  private static int findIsp(int group) {
    return Math.min(group / 8, 5);
  }
}
