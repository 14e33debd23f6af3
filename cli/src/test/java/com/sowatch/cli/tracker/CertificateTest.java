package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.cli.CommandRunner;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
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

  @Test
  void runningServerAndCommandsFollowTheRenewal(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, true)) {
      Path certificate = directory.resolve("new.pem");
      runLocal(
          "keys", "certificate", certificate, directory.resolve("new.key"), "--host=127.0.0.1");
      Path trustFile = Files.copy(directory.resolve("tls.pem"), directory.resolve("trust.pem"));
      Files.write(trustFile, Files.readAllBytes(certificate), APPEND);
      Path configFile =
          Files.writeString(directory.resolve("tracker.yaml"), "  trust_file: trust.pem\n", APPEND);
      var runner =
          new CommandRunner(single.settings.urls(), single.runner.credentialFile(), trustFile);
      try (var _ = new SingleTrackerRoles(single).startServer()) {
        single.stopTracker();
        Files.move(certificate, directory.resolve("tls.pem"), REPLACE_EXISTING);
        Files.move(directory.resolve("new.key"), directory.resolve("tls.key"), REPLACE_EXISTING);
        single.tracker = Tracker.start(loadConfig(configFile));
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> runner.tryCommand("status").status() == 0);
        runner.runCommand(
            "publish",
            configFile,
            "--name=film",
            "--content-directory",
            directory.resolve("content"));
        Path titleFile = directory.resolve("content/0.title");
        assertThat(titleFile).exists();
        runner.runCommand("title", "delete", "film");

        await().atMost(Duration.ofSeconds(60)).until(() -> Files.notExists(titleFile));
      }
      assertThatIOException()
          .as("with only the old certificate")
          .isThrownBy(single.client::getStatus);
    }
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
