package com.sowatch.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SeedResolverTest {
  @Test
  void seedOverridesLayoutUntilLayoutHasConfirmedIt() {
    var resolver = new SeedResolver(Map.of(2, "127.0.0.2:7401"));
    resolver.resolveSeeds();
    Endpoint seedAddress = SeedResolver.resolveSeed("127.0.0.2:7401");
    Endpoint otherAddress = SeedResolver.resolveSeed("127.0.0.3:7401");

    assertThat(resolver.selectAddress(2, otherAddress)).isEqualTo(seedAddress);
    assertThat(resolver.selectAddress(2, seedAddress)).isEqualTo(seedAddress);
    assertThat(resolver.selectAddress(2, otherAddress)).isEqualTo(otherAddress);
  }
}
