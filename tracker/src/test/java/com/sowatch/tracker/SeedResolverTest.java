package com.sowatch.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeedResolverTest {
  @Test
  void changeOfNameLeavesTheRunningTrackerReachable() {
    var seeds = new HashMap<>(Map.of(2, "127.0.0.2:7401"));
    var resolver = new SeedResolver(seeds);
    Endpoint oldAddress = Endpoint.parse("127.0.0.2:7401");
    resolver.resolveSeeds();
    assertThat(resolver.selectAddress(2, oldAddress)).isEqualTo(oldAddress);

    seeds.put(2, "127.0.0.3:7401");
    resolver.resolveSeeds();

    assertThat(Stream.generate(() -> resolver.selectAddress(2, oldAddress)).limit(100))
        .containsOnly(oldAddress, Endpoint.parse("127.0.0.3:7401"));
  }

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
