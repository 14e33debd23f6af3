package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ALTO service's Digest and Basic authentication, with curl and with {@code map follow}. */
@Timeout(120)
class AltoAuthenticationTest {
  @TempDir static Path directory;
  private static SingleTracker single;
  private static String password;
  private static String username;

  @BeforeAll
  @Timeout(120)
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, true);
    for (String name : List.of("client", "stranger")) {
      runLocal(
          "keys",
          "certificate",
          directory.resolve(name + ".pem"),
          directory.resolve(name + ".key"),
          "--host=" + name);
    }
    single.stopTracker();
    single.tracker =
        Tracker.start(
            ConfigLoader.loadConfig(
                directory.resolve("tracker.yaml"),
                TrackerConfig.ROLE,
                TrackerConfig.class,
                Map.of("SOWATCH_TRACKER_ADMIN_ALTO_CLIENT_TRUST_FILE", "client.pem")));
    single.waitUntilReady();
    password = runLocal("token", "server", "--id=9", "--key-file", single.getKeyFile()).strip();
    username = password.substring(0, 31);
    runLocal("map", "generate", directory, "--isps=2", "--groups=4");
    single.runner.runCommand(
        "map", "push", directory.resolve("network-map.json"), directory.resolve("cost-map.json"));
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--digest", "--basic"})
  void passwordOpensTheAltoServiceAndNothingElse(String scheme) throws Exception {
    assertThat(fetchStatus(scheme, password, "/alto/network-map?a=b,c")).isEqualTo("200");
    assertThat(
            fetchStatus(scheme, username + "A".repeat(password.length() - 31), "/alto/network-map"))
        .isEqualTo("401");
    assertThat(fetchStatus(scheme, password, "/v1/directory")).isEqualTo("401");
  }

  @Test
  void trustedCertificateOpensTheAltoServiceAndNothingElse() throws Exception {
    assertThat(fetchStatusWithCertificate("client", "/alto/network-map")).isEqualTo("200");
    assertThat(fetchStatusWithCertificate("client", "/v1/directory")).isEqualTo("401");
    assertThatThrownBy(() -> fetchStatusWithCertificate("stranger", "/alto/network-map"))
        .as("the handshake fails")
        .hasMessageContaining("000");
  }

  @Test
  void clusterFollowsWithAUsernameAndPassword(@TempDir Path followerDirectory) throws Exception {
    try (var follower = new SingleTracker(followerDirectory, false)) {
      follower.runner.runCommand(
          "map",
          "follow",
          single.settings.urls().getFirst() + "/alto/directory",
          "--upstream-username",
          username,
          "--upstream-password-file",
          Files.writeString(followerDirectory.resolve("password"), "\ufeff" + password + "\r\n"),
          "--upstream-trust-file",
          directory.resolve("tls.pem"));

      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(() ->
              assertThat(follower.runner.runCommand("map", "show"))
                  .contains("4 PIDs", "streaming"));
    }
  }

  private static String fetchStatus(String scheme, String secret, String path) throws Exception {
    return runCurl(path, scheme, "--user", username + ":" + secret);
  }

  private static String fetchStatusWithCertificate(String name, String path) throws Exception {
    return runCurl(
        path,
        "--cert",
        directory.resolve(name + ".pem"),
        "--key",
        directory.resolve(name + ".key"));
  }

  private static String runCurl(String path, Object... options) throws Exception {
    Stream<Object> command =
        Stream.of(
            "curl",
            "--silent",
            "--noproxy",
            "*",
            "--output",
            directory.resolve("body"),
            "--write-out",
            "%{http_code}",
            "--cacert",
            directory.resolve("tls.pem"),
            single.settings.urls().getFirst() + path);
    return Programs.runProgram(
        "",
        Stream.concat(command, Stream.of(options)).map(Object::toString).toArray(String[]::new));
  }
}
