package com.sowatch.cli.tracker;

import com.sowatch.cli.demo.WebPage;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalPrometheus;
import com.sowatch.launcher.LocalWebGateway;
import com.sowatch.protocol.Arguments;
import com.sowatch.server.account.WebSettings;
import com.sowatch.source.runtime.Shutdown;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Founds a cluster, or runs a whole one on this machine. */
@Command(
    name = "cluster",
    description = "Found a cluster, or run a whole one on this machine.",
    subcommands = ClusterInitCommand.class)
public final class ClusterCommand {
  private static final int SERVER_SLOT_COUNT = 100;
  private static final int WEB_GATEWAY_COUNT = 2;
  private static final int MAX_SERVER_COUNT = 64;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Command(
      name = "up",
      description =
          "Start trackers, servers, web gateways and an account service on loopback, until Ctrl-C.")
  void runCluster(
      @Option(names = "--tracker-count", paramLabel = "N", description = "Default: 3.")
          @Nullable Integer trackerCount,
      @Option(names = "--shard-count", paramLabel = "N", description = "Default: 6.")
          @Nullable Integer shardCount,
      @Option(names = "--server-count", paramLabel = "N", description = "Default: 2.")
          @Nullable Integer serverCount,
      @Option(
              names = "--directory",
              paramLabel = "DIRECTORY",
              description =
                  "Keep secrets, data and logs here, and resume an earlier cluster in it. Default:"
                      + " a temporary directory.")
          @Nullable Path keptDirectory)
      throws IOException, InterruptedException {
    if (serverCount != null) {
      Arguments.checkRange("--server-count", serverCount, 0, MAX_SERVER_COUNT);
    }
    Path directory =
        keptDirectory != null
            ? Files.createDirectories(keptDirectory)
            : Files.createTempDirectory("sowatch-");
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new IOException("the cluster in " + directory + " is already running");
      }
      TrackerConfig earlier = LocalCluster.findEarlierConfig(directory);
      var settings =
          new LocalCluster.Settings(
              directory,
              chooseCount(
                  "--tracker-count",
                  trackerCount,
                  earlier == null ? null : earlier.seeds().size(),
                  3),
              chooseCount(
                  "--shard-count",
                  shardCount,
                  earlier == null ? null : earlier.shardCount(),
                  TrackerConfig.DEFAULT_SHARD_COUNT));
      spec.commandLine()
          .getErr()
          .printf(
              "sowatch: %s cluster in %s%n",
              earlier == null ? "starting a" : "resuming the", directory)
          .flush();
      var prometheus = new LocalPrometheus();
      LocalCluster cluster =
          LocalCluster.startOrResume(settings, _ -> prometheus.getTrackerConfig());
      prometheus.start(cluster);
      List<InetAddress> addresses =
          Collections.nCopies(
              serverCount != null ? serverCount : findServerCount(directory),
              InetAddress.getLoopbackAddress());
      WebSettings web =
          LocalWebGateway.createSettings(
              LocalWebGateway.startGateways(
                  cluster, InetAddress.getLoopbackAddress(), WEB_GATEWAY_COUNT));
      LocalDelivery delivery = LocalDelivery.start(cluster, addresses, SERVER_SLOT_COUNT, web);
      WebPage page = WebPage.start(delivery.getAccountUri());
      printInstructions(cluster, delivery, page.getUrl(), !addresses.isEmpty());
      Shutdown.runUntilSignal(() -> {
        page.close();
        prometheus.close();
        cluster.close();
        if (keptDirectory == null) {
          Directories.deleteTree(directory);
        }
      });
    }
  }

  private static int chooseCount(
      String option, @Nullable Integer requested, @Nullable Integer stored, int defaultCount) {
    if (requested != null && stored != null && !requested.equals(stored)) {
      throw new IllegalArgumentException(
          "%s is %d, but the directory's cluster has %d; omit it, or use a new directory"
              .formatted(option, requested, stored));
    }
    return Objects.requireNonNullElse(stored, Objects.requireNonNullElse(requested, defaultCount));
  }

  private static int findServerCount(Path directory) {
    return IntStream.rangeClosed(1, MAX_SERVER_COUNT)
        .filter(id -> Files.exists(directory.resolve("server-" + id + ".yaml")))
        .max()
        .orElse(Files.exists(directory.resolve("account.keys")) ? 0 : 2);
  }

  private void printInstructions(
      LocalCluster cluster, LocalDelivery delivery, URI pageUrl, boolean hasServers)
      throws IOException {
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
    String sampleDirectory = quoteForShell(cluster.getDirectory().resolve("sample"));
    spec.commandLine()
        .getOut()
        .printf(
            """
            The cluster is ready. In another terminal:

              source %1$s
              %2$s status
            %3$s  %2$s publish %4$s --name movie
              %2$s watch movie

            Web player:  %5$s (for HLS titles, such as movie; open two windows to see them share)
            Status page: %6$s (it asks for the content of %7$s)
            Press Ctrl-C to stop every process.
            """,
            quoteForShell(environmentFile),
            quoteForShell(System.getProperty("sowatch.launcher", "sowatch")),
            hasServers ? formatEncodingCommand(sampleDirectory) : "",
            hasServers ? sampleDirectory : "https://cdn.example.com/movie/master.m3u8",
            pageUrl,
            urls.getFirst().resolve("/"),
            cluster.getCredentialFile());
  }

  private static String formatEncodingCommand(String directory) {
    return ("  mkdir -p %1$s && ffmpeg -nostdin -y -v error -f lavfi -i testsrc2=duration=120 -g 50"
            + " -hls_playlist_type vod %1$s/index.m3u8%n")
        .formatted(directory);
  }

  private static String formatExport(String name, Object value) {
    return "export " + name + "=" + quoteForShell(value);
  }

  private static String quoteForShell(Object value) {
    String text = value.toString();
    return text.matches("[\\w/:.,-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
