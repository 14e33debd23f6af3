package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.RangeSet;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VerifiedPiecesTest {
  @Test
  void behavesLikeOneBitSetForEachTitle() {
    var random = new SplittableRandom(1);
    BitSet[] expected = {new BitSet(), new BitSet(), new BitSet()};
    var actual = new VerifiedPieces();
    for (int step = 0; step < 5_000; step++) {
      int titleId = random.nextInt(expected.length);
      int piece = random.nextInt(40);
      if (random.nextInt(4) == 0) {
        int end = piece + 1 + random.nextInt(4);
        expected[titleId].set(piece, end);
        actual.addRange(titleId, piece, end);
      } else {
        expected[titleId].clear(piece);
        actual.removePiece(titleId, piece);
      }
      int probe = random.nextInt(45);
      assertThat(actual.findNextAbsent(titleId, probe))
          .isEqualTo(expected[titleId].nextClearBit(probe));
      assertThat(actual.toRangeSet(titleId)).isEqualTo(RangeSet.fromBits(expected[titleId]));
    }
  }
}
