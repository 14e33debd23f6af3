package com.sowatch.cli.tracker;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateTest {
  /** The runbook's renewal, at the point where one tracker has the new pair and another the old. */
  @Test
  void renewedTrackerTrustsBothCertificates(@TempDir Path directory, @TempDir Path renewedDirectory)
      throws Exception {
    try (var old = new SingleTracker(directory, true);
        var renewed = new SingleTracker(renewedDirectory, true)) {
      renewed.stopTracker();
      Path trustFile =
          Files.copy(directory.resolve("tls.pem"), renewedDirectory.resolve("trust.pem"));
      Files.write(trustFile, Files.readAllBytes(renewedDirectory.resolve("tls.pem")), APPEND);
      Path configFile = renewedDirectory.resolve("tracker.yaml");
      assertThatIOException().isThrownBy(() -> callAsTracker(configFile, old));

      Files.writeString(configFile, "  trust_file: trust.pem\n", APPEND);

      assertThat(callAsTracker(configFile, old).isReady()).isTrue();
      renewed.tracker = Tracker.start(loadConfig(configFile));
      renewed.waitUntilReady();
    }
    assertThat(Path.of("../docs/runbook.md"))
        .content()
        .contains("set `admin.trust_file` to a copy");
  }

  private static ClusterStatus callAsTracker(Path configFile, SingleTracker target)
      throws IOException {
    Path trustFile = loadConfig(configFile).admin().createClientSettings().trustFile();
    try (var client =
        new AdminClient(
            new AdminSettings(target.settings.urls(), trustFile),
            readCredential(target.directory)::strip)) {
      return client.getStatus();
    }
  }

  private static TrackerConfig loadConfig(Path file) throws IOException {
    return ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class);
  }

  private static String readCredential(Path directory) throws IOException {
    return Files.readString(directory.resolve("operator.credential"));
  }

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
