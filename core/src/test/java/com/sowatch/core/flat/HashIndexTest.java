package com.sowatch.core.flat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashIndexTest {
  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    var random = new SplittableRandom(1);
    int stepCount = 400_000;
    long[] keysByLocation = new long[stepCount + 1];
    var index = new HashIndex(0, location -> keysByLocation[(int) location]);
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 1; step <= stepCount; step++) {
      // So many keys include some with equal stored hashes.
      long key = random.nextLong(-30_000, 30_000);
      boolean isPut = step < stepCount / 2 && random.nextInt(5) > 0;
      keysByLocation[step] = key;
      Long previous = isPut ? expected.put(key, (long) step) : expected.remove(key);

      assertThat(isPut ? index.putLocation(key, step) : index.removeKey(key))
          .isEqualTo(Objects.requireNonNullElse(previous, HashIndex.ABSENT));
    }

    assertThat(index.getSize()).isEqualTo(expected.size());
    expected.forEach((key, location) -> assertThat(index.findLocation(key)).isEqualTo(location));
  }
}
