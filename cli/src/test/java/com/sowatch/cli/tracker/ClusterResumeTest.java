package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.tryLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.Main;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code cluster up} as a process, twice in one directory. */
@Timeout(240)
class ClusterResumeTest {
  @TempDir Path directory;

  /** In a namespace, since a concurrent test could otherwise take the stopped cluster's ports. */
  @Test
  void clusterKeepsItsTitlesAddressesAndShape() throws Exception {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    assumeTrue(unshareCommand != null, "needs network namespaces");
    Path logFile = directory.resolve("test.log");
    try (ChildProcess process =
        NetworkNamespace.startProcess(
            unshareCommand,
            ClusterResumeTest.class,
            LocalCluster.Settings.SMALL_JVM_OPTIONS,
            List.of(Files.createDirectory(directory.resolve("cluster")).toString()),
            logFile)) {
      await().atMost(Duration.ofSeconds(230)).until(() -> !process.isAlive());
      assertThat(process.hasSucceeded()).as(Files.readString(logFile)).isTrue();
    }
  }

  public static void main(String[] arguments) throws Exception {
    NetworkNamespace.checkIsolated();
    NetworkNamespace.runCommand("ip", "link", "set", "dev", "lo", "up");
    var test = new ClusterResumeTest();
    test.directory = Path.of(arguments[0]);
    test.checkResumption();
  }

  private void checkResumption() throws Exception {
    ChildProcess first =
        startCluster("first.log", "--tracker-count=1", "--shard-count=2", "--server-count=1");
    String environment;
    try {
      environment = Files.readString(directory.resolve("environment"));
      Path video = Files.write(directory.resolve("film"), new byte[1_000]);
      createRunner()
          .runCommand(
              "publish", video, "--bitrate=1", "--content-directory", directory.resolve("content"));
      assertThat(tryLocal("cluster", "up", "--directory", directory).errors())
          .contains("already running");
    } finally {
      first.stop();
    }
    assertThat(tryLocal("cluster", "up", "--directory", directory, "--shard-count=3").errors())
        .contains("the directory's cluster has 2");

    ChildProcess second = startCluster("second.log");
    try {
      assertThat(directory.resolve("environment")).hasContent(environment);
      assertThat(createRunner().runCommand("title", "list")).contains("film");
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(() ->
              assertThat(createRunner().runCommand("status"))
                  .contains("1 live, 0 down")
                  .doesNotContain("warning", "shard-2"));
    } finally {
      second.stop();
    }
  }

  private ChildProcess startCluster(String logName, String... options) throws IOException {
    Path log = directory.resolve(logName);
    List<String> arguments = new ArrayList<>(List.of("cluster", "up", "--directory=" + directory));
    arguments.addAll(List.of(options));
    ChildProcess process =
        ChildProcess.start(
            Main.class.getName(), LocalCluster.Settings.SMALL_JVM_OPTIONS, arguments, log);
    await()
        .atMost(Duration.ofSeconds(120))
        .until(() -> {
          process.checkAlive();
          return Files.readString(log).contains("The cluster is ready");
        });
    return process;
  }

  private CommandRunner createRunner() throws IOException {
    List<URI> urls =
        LocalCluster.findEarlierConfig(directory).admin().createClientSettings().urls();
    return new CommandRunner(urls, directory.resolve("operator.credential"), null);
  }
}
