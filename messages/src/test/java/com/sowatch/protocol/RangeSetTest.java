package com.sowatch.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RangeSetTest {
  @Property(tries = 200, seed = "1")
  void behavesLikeABitSet(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    BitSet expected = new BitSet();
    RangeSet actual = RangeSet.EMPTY;
    for (int step = 0; step < 40; step++) {
      int start = random.nextInt(300);
      int end = start + 1 + random.nextInt(30);
      boolean isAdded = random.nextBoolean();
      expected.set(start, end, isAdded);
      actual = isAdded ? actual.addRange(start, end) : actual.removeRange(start, end);
    }
    for (int value = 0; value < 340; value++) {
      assertThat(actual.contains(value)).isEqualTo(expected.get(value));
      assertThat(actual.findNextAbsent(value)).isEqualTo(expected.nextClearBit(value));
    }
    ByteBuffer buffer = ByteBuffer.allocate(actual.getEncodedLength());
    actual.encode(buffer);
    assertThat(buffer.hasRemaining()).isFalse();
    assertThat(RangeSet.decode(buffer.flip())).isEqualTo(actual);
  }

  @Test
  void keepsTheLongestRangesInOrder() {
    assertThat(RangeSet.of(0, 5, 10, 11, 20, 40).keepLongestRanges(2))
        .isEqualTo(RangeSet.of(0, 5, 20, 40));
  }

  @Test
  void rejectsAdjacentRangesAndTruncatedInput() {
    assertThatThrownBy(() -> RangeSet.of(0, 5, 5, 9)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> RangeSet.decode(ByteBuffer.wrap(new byte[] {1, 3, -128})))
        .hasMessageContaining("truncated");
  }
}
