package com.sowatch.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.NetworkNamespace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link AdminWriteRunner} in a network namespace, where it may drop packets. */
class AdminWriteFaultTest {
  @Test
  void noAcknowledgedWriteIsLostOrUndone(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    assumeTrue(unshareCommand != null, "needs network namespaces and nftables");
    Path logFile = directory.resolve("clients.log");
    try (ChildProcess process =
        NetworkNamespace.startProcess(
            unshareCommand,
            AdminWriteRunner.class,
            LocalCluster.Settings.SMALL_JVM_OPTIONS,
            List.of(directory.toString(), Long.toString(Long.getLong("sowatch.seed", 1))),
            logFile)) {
      await().atMost(Duration.ofMinutes(8)).until(() -> !process.isAlive());
      System.out.print(Files.readString(logFile));
      assertThat(process.hasSucceeded()).isTrue();
    }
  }
}
