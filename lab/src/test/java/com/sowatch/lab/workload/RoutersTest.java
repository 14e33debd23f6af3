package com.sowatch.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.lab.scenario.Network;
import com.sowatch.launcher.RouterKind;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoutersTest {
  private static final int VIEWER_COUNT = 100_000;
  private static final Network.Reachability MIX =
      new Network.Reachability(0.10, 0.67, 0.05, 0.15, 0.03, 0.10, 0);

  private final Routers routers = new Routers(MIX, new Seeds(1));

  @ParameterizedTest
  @EnumSource
  void kindsFollowTheirShares(RouterKind kind) {
    assertThat(computeShare(peerId -> routers.getKind(peerId) == kind))
        .isCloseTo(MIX.getShare(kind), within(0.005));
  }

  @Test
  void failedPairsAreSymmetricAndExcludeServers() {
    long viewerId = PeerIds.createId(77, false, 3);
    long serverId = PeerIds.createId(1, true, 3);

    assertThat(computeShare(peerId -> routers.isFailedPair(peerId, viewerId)))
        .isCloseTo(MIX.failedPairShare(), within(0.005))
        .isEqualTo(computeShare(peerId -> routers.isFailedPair(viewerId, peerId)));
    assertThat(computeShare(peerId -> routers.canConnect(serverId, peerId))).isOne();
  }

  private static double computeShare(LongPredicate predicate) {
    return (double)
            IntStream.range(0, VIEWER_COUNT)
                .mapToLong(serial -> PeerIds.createId(serial + 100, false, serial % 7))
                .filter(predicate)
                .count()
        / VIEWER_COUNT;
  }
}
