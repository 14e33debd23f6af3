package com.sowatch.cli.tracker;

import com.sowatch.lab.launcher.Directories;
import com.sowatch.lab.launcher.LocalCluster;
import com.sowatch.lab.launcher.LocalDelivery;
import com.sowatch.protocol.Arguments;
import com.sowatch.source.runtime.Shutdown;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a whole cluster on this machine. */
@Command(name = "cluster", description = "Run a whole cluster on this machine.")
public final class ClusterCommand {
  private static final int SERVER_SLOT_COUNT = 100;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Command(
      name = "up",
      description = "Start trackers, servers and an account service on loopback, until Ctrl-C.")
  void runCluster(
      @Option(
              names = "--tracker-count",
              defaultValue = "3",
              paramLabel = "N",
              description = "Default: 3.")
          int trackerCount,
      @Option(
              names = "--shard-count",
              defaultValue = "6",
              paramLabel = "N",
              description = "Default: 6.")
          int shardCount,
      @Option(
              names = "--server-count",
              defaultValue = "2",
              paramLabel = "N",
              description = "Default: 2.")
          int serverCount,
      @Option(
              names = "--directory",
              paramLabel = "DIRECTORY",
              description = "Keep secrets, data and logs here. Default: a temporary directory.")
          @Nullable Path keptDirectory)
      throws IOException, InterruptedException {
    Arguments.checkRange("--server-count", serverCount, 1, 64);
    Path directory = keptDirectory != null ? keptDirectory : Files.createTempDirectory("sowatch-");
    spec.commandLine().getErr().println("sowatch: starting a cluster in " + directory);
    LocalCluster cluster =
        LocalCluster.start(new LocalCluster.Settings(directory, trackerCount, shardCount));
    List<InetAddress> addresses =
        Collections.nCopies(serverCount, InetAddress.getLoopbackAddress());
    LocalDelivery delivery = LocalDelivery.start(cluster, addresses, SERVER_SLOT_COUNT);
    printInstructions(cluster, delivery);
    Shutdown.runUntilSignal(() -> {
      cluster.close();
      if (keptDirectory == null) {
        Directories.deleteTree(directory);
      }
    });
  }

  private void printInstructions(LocalCluster cluster, LocalDelivery delivery) throws IOException {
    List<URI> urls = cluster.getAdminSettings().urls();
    Path environmentFile = cluster.getDirectory().resolve("environment");
    Files.write(
        environmentFile,
        List.of(
            formatExport(
                "SOWATCH_TRACKERS",
                urls.stream().map(URI::toString).collect(Collectors.joining(","))),
            formatExport("SOWATCH_CREDENTIAL_FILE", cluster.getCredentialFile()),
            formatExport("SOWATCH_CONTENT_DIRECTORY", delivery.getContentDirectory()),
            formatExport("SOWATCH_ACCOUNT", delivery.getAccountUri())));
    spec.commandLine()
        .getOut()
        .printf(
            """
            The cluster is ready. In another terminal:

              source %s
              sowatch status
              sowatch publish movie.mp4 --name movie
              sowatch watch movie

            Status page: %s (it asks for the content of %s)
            Press Ctrl-C to stop every process.
            """,
            quoteForShell(environmentFile),
            urls.getFirst().resolve("/"),
            cluster.getCredentialFile());
  }

  private static String formatExport(String name, Object value) {
    return "export " + name + "=" + quoteForShell(value);
  }

  private static String quoteForShell(Object value) {
    String text = value.toString();
    return text.matches("[\\w/:.,-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
