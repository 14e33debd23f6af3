package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateTest {
  @Test
  void trackerWhoseHostIsNotInItsCertificateIsNotReady(@TempDir Path directory) throws Exception {
    // The certificate names only 127.0.0.1, at which this test's client calls.
    try (var single = new SingleTracker(directory, true, "localhost")) {
      ClusterStatus status =
          await()
              .atMost(Duration.ofSeconds(60))
              .ignoreExceptions()
              .until(
                  single.client::getStatus,
                  s ->
                      s.groups().stream().allMatch(group -> group.leaderId() == 1)
                          && !s.nodes().getFirst().health().startsWith("checking"));

      assertThat(status.isReady()).isFalse();
      assertThat(status.nodes().getFirst().health())
          .contains("the certificate is not valid for admin.url https://localhost:");
    }
  }
}
