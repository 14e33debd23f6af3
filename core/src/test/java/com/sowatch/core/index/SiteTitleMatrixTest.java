package com.sowatch.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteTitleMatrixTest {
  private static final int SITE_COUNT = 20;
  private static final int TITLE_COUNT = 300;

  @Test
  void agreesWithOneBitSetForEachSite() {
    var random = new Random(1);
    var matrix = new SiteTitleMatrix();
    List<BitSet> expected = Stream.generate(BitSet::new).limit(SITE_COUNT).toList();
    for (int step = 0; step < 2_000; step++) {
      int siteIndex = random.nextInt(SITE_COUNT);
      BitSet site = expected.get(siteIndex);
      if (random.nextInt(20) == 0) {
        matrix.clearSite(siteIndex);
        site.clear();
      } else {
        var added = new BitSet();
        random.ints(random.nextInt(20), 0, TITLE_COUNT).forEach(added::set);
        int previousCount = site.cardinality();
        site.or(added);
        assertThat(matrix.addTitles(siteIndex, added.toLongArray()))
            .isEqualTo(site.cardinality() > previousCount);
      }
      int titleId = random.nextInt(2 * TITLE_COUNT);
      assertThat(matrix.findSiteIndexes(titleId))
          .containsExactly(
              IntStream.range(0, SITE_COUNT).filter(i -> expected.get(i).get(titleId)).toArray());
    }
  }
}
