package com.sowatch.lab.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefetcherTest {
  private record Leaf(int[] values, long number) {}

  private record Root(List<Leaf> list, Leaf[] array, Leaf leaf) {}

  private final Prefetcher prefetcher = new Prefetcher();

  /** Following {@code Root}'s offsets in these arrays would read invalid references. */
  @Test
  void nullsEmptyListsAndObjectsOfAnotherClassAreSkipped() {
    Prefetcher.Node roots =
        prefetcher.defineGraph(Root.class, "list.*.values array.*.values leaf.values");
    var leaf = new Leaf(new int[0], -1);
    roots.addObject(new Root(List.of(leaf, leaf, leaf, leaf), new Leaf[] {null, leaf}, leaf));
    roots.addObject(new Root(new ArrayList<>(), null, null));
    roots.addObject(new long[] {-1, -1, -1, -1});
    roots.addObject(null);

    assertThatCode(prefetcher::loadGraphs).doesNotThrowAnyException();
  }

  @Test
  void footprintListsTheGraphAndIsPaddedOrTruncated() {
    Prefetcher.Node roots = prefetcher.defineGraph(Root.class, "leaf.values list.*");
    var leaf = new Leaf(new int[0], -1);
    var root = new Root(new ArrayList<>(List.of(leaf)), null, leaf);
    Object[] footprint = new Object[7];
    Arrays.fill(footprint, "stale");
    Object[] shortFootprint = new Object[2];

    roots.recordFootprint(root, footprint);
    roots.recordFootprint(root, shortFootprint);

    Object[] listElements = {leaf};
    assertThat(footprint)
        .containsExactly(root, leaf, leaf.values(), root.list(), listElements, leaf, null);
    assertThat(shortFootprint).containsExactly(root, leaf);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "leaf.number", "leaf.*", "leaf.values.*", "list.values"})
  void pathThatNamesNoReferenceIsRejected(String path) {
    assertThatIllegalArgumentException().isThrownBy(() -> prefetcher.defineGraph(Root.class, path));
  }
}
