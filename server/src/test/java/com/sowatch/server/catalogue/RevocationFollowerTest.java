package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.server.MockTracker;
import org.junit.jupiter.api.Test;

class RevocationFollowerTest {
  @Test
  void followerWithoutACopyAllowsNoGrantWhileOnlyItsPollsFail() throws Exception {
    // This tracker answers every request but the polls of the revocations.
    try (var tracker = new MockTracker();
        var follower = RevocationFollower.start(tracker.client, null)) {
      tracker.client.pollCatalogue("follower", null);

      assertThat(follower.awaitFirstUpdate()).isFalse();
      assertThat(follower.awaitFirstUpdate()).isFalse();
    }
  }
}
