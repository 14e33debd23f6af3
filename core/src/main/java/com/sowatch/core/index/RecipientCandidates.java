package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.member.Members;
import com.sowatch.core.member.Playbacks;
import com.sowatch.protocol.Hashing;
import java.util.function.IntPredicate;

/**
 * Viewers of one title that fetch from outside their ISP and upload nothing. It is a cache: each
 * adds itself again with every heartbeat, and may displace another.
 */
public final class RecipientCandidates {
  private static final int CAPACITY = 64;

  private final Members members;
  private final Playbacks playbacks;
  private final long[] viewerReferences = new long[CAPACITY];
  private final int[] ispIds = new int[CAPACITY];

  RecipientCandidates(Members members, Playbacks playbacks) {
    this.members = members;
    this.playbacks = playbacks;
  }

  void addViewer(int viewer, int ispId) {
    int index = Math.floorMod(Hashing.mixBits(members.getPeerId(viewer)), CAPACITY);
    viewerReferences[index] = members.getReference(viewer);
    ispIds[index] = ispId;
  }

  /** Returns the viewer in the ISP that {@code isSuitable} accepts and that is least far ahead. */
  public int findViewer(int ispId, IntPredicate isSuitable) {
    int best = NONE;
    for (int i = 0; i < CAPACITY; i++) {
      int viewer = ispIds[i] == ispId ? members.resolveReference(viewerReferences[i]) : NONE;
      if (viewer != NONE
          && (best == NONE || playbacks.getOriginMs(viewer) > playbacks.getOriginMs(best))
          && isSuitable.test(viewer)) {
        best = viewer;
      }
    }
    return best;
  }
}
