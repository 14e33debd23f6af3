package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Endpoint;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterTest {
  private static final int SHARED_PORT = 4_000;
  private static final int TIMEOUT_MS = Router.TIMEOUT_SECONDS * 1_000;

  private final RandomGenerator random = new SplittableRandom(1);

  /** The launcher's HomeRouterTest expects the same of real routers. */
  @ParameterizedTest
  @CsvSource({
    "INDEPENDENT_MAPPING, true, true",
    "ACCEPTING_INPUT, true, false",
    "DEPENDENT_MAPPING, false, false"
  })
  void mapsAndFiltersByItsKind(
      RouterKind kind, boolean isIndependent, boolean isIndependentAfterUnsolicited) {
    var router = new Router(kind, SHARED_PORT);

    int port = router.translateOutbound(getRemote(1), random, 0);

    assertThat(router.translateOutbound(getRemote(2), random, 0) == port).isEqualTo(isIndependent);
    assertThat(router.admitInbound(getRemote(1), port, 0)).isTrue();
    assertThat(router.admitInbound(getRemote(1), port + 1, 0)).isFalse();
    assertThat(router.admitInbound(getRemote(3), port, 0)).isFalse();
    assertThat(router.translateOutbound(getRemote(3), random, 0) == port)
        .isEqualTo(isIndependentAfterUnsolicited);
  }

  @Test
  void eachEntryExpiresAfterItsLastOutboundPacket() {
    var router = new Router(RouterKind.INDEPENDENT_MAPPING, SHARED_PORT);
    for (int port = 1; port <= 20; port++) {
      router.translateOutbound(getRemote(port), random, 0);
    }
    router.translateOutbound(getRemote(7), random, 10_000);

    for (int port = 1; port <= 20; port++) {
      assertThat(router.admitInbound(getRemote(port), SHARED_PORT, TIMEOUT_MS - 1)).isTrue();
      assertThat(router.admitInbound(getRemote(port), SHARED_PORT, TIMEOUT_MS))
          .isEqualTo(port == 7);
    }
  }

  private static Endpoint getRemote(int port) {
    return Endpoint.fromIpv4(1, port);
  }
}
