package com.sowatch.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import org.junit.jupiter.api.Test;

class TitleSetTest {
  @Test
  void titleCountFollowsEachChange() {
    var titles = new TitleSet();
    assertThat(titles.countTitles()).isZero();

    titles.replaceHolding(new Holding(0, RangeSet.of(0, 10)));
    assertThat(titles.countTitles()).isEqualTo(10);

    titles.replaceHolding(new Holding(0, RangeSet.of(2, 5)));
    assertThat(titles.countTitles()).isEqualTo(3);

    var other = new TitleSet();
    other.replaceHolding(new Holding(3, RangeSet.of(0, 4)));
    titles.addTitles(other);
    assertThat(titles.countTitles()).isEqualTo(7);
  }
}
