package com.sowatch.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SwarmTest {
  private final Swarm swarm = new Swarm(true);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void consecutiveMembersAreNotConsecutiveArrivals() {
    IntStream.range(0, 1_000).forEach(peerId -> announce(peerId, RangeSet.of(0, 1), 1));

    // The mean of 50 uniform ids has a standard deviation of 41.
    for (int start = 0; start < 1_000; start += 50) {
      assertThat(IntStream.range(start, start + 50).mapToLong(swarm::getId).sum() / 50)
          .isBetween(340L, 660L);
    }
  }

  @Test
  void recordsFollowTheirMembersThroughWithdrawalsAndExpiries() {
    for (int peerId = 0; peerId < 90; peerId++) {
      announce(peerId, RangeSet.of(peerId, peerId + 1), peerId % 3 == 0 ? 1_000 : Long.MAX_VALUE);
    }
    for (int peerId = 1; peerId < 90; peerId += 3) {
      announce(peerId, RangeSet.EMPTY, Long.MAX_VALUE);
    }

    swarm.removeExpiredMembers(1_001);

    assertThat(swarm.getSize()).isEqualTo(30);
    assertThat(swarm.findIdsAt(0)).isEmpty();
    for (int peerId = 2; peerId < 90; peerId += 3) {
      int index = swarm.findIndex(peerId);
      assertThat(swarm.getListing(index).sourceId()).isEqualTo(peerId);
      assertThat(swarm.getIsp(index)).isEqualTo(peerId);
      assertThat(swarm.mayHoldPieces(index, peerId, peerId + 1)).isTrue();
      assertThat(swarm.mayHoldPieces(index, 0, peerId)).isFalse();
    }
  }

  private void announce(int peerId, RangeSet pieces, long expiryMs) {
    var listing = new Listing(peerId, Endpoint.fromIpv4(1, 1), Reachability.OPEN, pieces);
    swarm.updateMember(listing, peerId, expiryMs, random);
  }
}
