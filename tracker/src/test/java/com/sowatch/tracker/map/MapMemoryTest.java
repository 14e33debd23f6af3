package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;
import com.sowatch.alto.SourceMaps;
import com.sowatch.tracker.heap.HeapBudget;
import org.junit.jupiter.api.Test;

class MapMemoryTest {
  /** Three versions of 100 PIDs take 144,000 bytes. */
  private static final HeapBudget BUDGET = new HeapBudget(300_000);

  @Test
  void mapMayNotGrowBeyondHalfOfTheHeap() {
    assertThatCode(() -> MapMemory.checkSize(MapSources.EMPTY, createSources(100), BUDGET))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> MapMemory.checkSize(createSources(100), createSources(110), BUDGET))
        .hasMessageContaining("-Xmx");
  }

  @Test
  void mapThatIsAlreadyTooLargeMayChange() {
    assertThatCode(() -> MapMemory.checkSize(createSources(200), createSources(200), BUDGET))
        .doesNotThrowAnyException();
  }

  @Test
  void readersGetFurtherVersionsOnlyWithinAQuarterOfTheHeap() {
    MapSources sources = createSources(100);
    long versionBytes = MapMemory.estimateVersionBytes(sources);

    assertThat(MapMemory.computeShareBytes(sources, new HeapBudget(15 * versionBytes)))
        .isEqualTo(5 * versionBytes);
    assertThat(MapMemory.computeShareBytes(sources, new HeapBudget(40 * versionBytes)))
        .isEqualTo(7 * versionBytes);
  }

  private static MapSources createSources(int pidCount) {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < pidCount; group++) {
      builder.addPid("isp:metro:group" + group, "10." + group + ".0.0/16");
    }
    return MapSources.EMPTY.withSource(
        MapSources.OPERATOR,
        new SourceMaps(builder.setCosts((_, _) -> 1).build(1).getMaps(), "{}", "{}"));
  }
}
