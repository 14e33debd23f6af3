package com.sowatch.core.index;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.Hashing;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Viewers of one title that fetch from outside their ISP and upload nothing. It is a cache: each
 * adds itself again with every heartbeat, and may displace another.
 */
public final class RelayCandidates {
  private static final int CAPACITY = 64;

  private final @Nullable Member[] viewers = new Member[CAPACITY];
  private final @Nullable String[] ispNames = new String[CAPACITY];

  public void addViewer(Member viewer, String ispName) {
    int index = Math.floorMod(Hashing.mixBits(viewer.peerId), CAPACITY);
    viewers[index] = viewer;
    ispNames[index] = ispName;
  }

  /** Returns the viewer in the ISP that {@code isSuitable} accepts and that is least far ahead. */
  public @Nullable Member findViewer(String ispName, Predicate<Member> isSuitable) {
    Member best = null;
    for (int i = 0; i < CAPACITY; i++) {
      Member viewer = viewers[i];
      if (viewer != null
          && ispName.equals(ispNames[i])
          && (best == null || viewer.playback.originMs > best.playback.originMs)
          && isSuitable.test(viewer)) {
        best = viewer;
      }
    }
    return best;
  }
}
