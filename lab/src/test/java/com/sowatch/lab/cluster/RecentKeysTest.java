package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.auth.SessionKey;
import org.junit.jupiter.api.Test;

final class RecentKeysTest {
  @Test
  void returnsOnlyTheKeyOfTheSamePeer() {
    var keys = new RecentKeys();
    assertThat(keys.findKey(0)).isNull();

    for (long peerId = 1; peerId <= 20_000; peerId++) {
      assertThat(keys.findKey(peerId)).isNull();
      keys.putKey(peerId, new SessionKey(peerId, -peerId, 1, 2));
      assertThat(keys.findKey(peerId)).isEqualTo(new SessionKey(peerId, -peerId, 0, 0));
    }
  }
}
