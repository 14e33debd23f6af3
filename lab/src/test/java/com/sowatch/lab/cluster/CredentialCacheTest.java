package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.SessionKey;
import org.junit.jupiter.api.Test;

final class CredentialCacheTest {
  private static final int GROUP_COUNT = 4;

  private final CredentialCache cache = new CredentialCache(GROUP_COUNT, 1, 1_000);

  @Test
  void returnsOnlyTheKeyOfTheSamePeer() {
    assertThat(cache.findKey(Long.MAX_VALUE)).isNull();

    for (int serial = 1; serial <= 20_000; serial += GROUP_COUNT) {
      long peerId = PeerIds.createId(serial, false, 7);
      assertThat(cache.findKey(peerId)).isNull();
      cache.putKey(peerId, new SessionKey(peerId, -peerId, 1, 2));
      assertThat(cache.findKey(peerId)).isEqualTo(new SessionKey(peerId, -peerId, 0, 0));
    }
  }

  @Test
  void returnsOnlyThePassOfTheSameTitle() {
    long peerId = PeerIds.createId(5, false, 7);
    var pass = new AccessPass(1, peerId, 9, 1_000, 3, 4);
    cache.putKey(peerId, new SessionKey(1, 2, 0, 0));
    assertThat(cache.findPass(peerId, 0)).isNull();

    cache.putPass(pass);

    assertThat(cache.findPass(peerId, 9)).isEqualTo(pass);
    assertThat(cache.findPass(peerId, 8)).isNull();
  }
}
