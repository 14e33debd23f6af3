package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FoundingClientTest {
  /** One request to these trackers would take 200 s. */
  @Test
  @Timeout(60)
  void timeoutEndsARequestToSilentTrackers() throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + listener.getLocalPort());
      try (var client =
          new AdminClient(new AdminSettings(Collections.nCopies(20, url), null), () -> "")) {
        assertThatThrownBy(
                () -> new FoundingClient(client).foundCluster(null, Duration.ofSeconds(1)))
            .hasMessageContaining("within the timeout of 1 s");
      }
    }
  }
}
