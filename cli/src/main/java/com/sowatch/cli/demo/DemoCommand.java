package com.sowatch.cli.demo;

import com.sowatch.cli.OutputOptions;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link Demo} in a temporary directory, and judges its report. */
@Command(
    name = "demo",
    description =
        "Play a title on a local cluster, through NAT, a corrupt peer and a tracker crash.",
    footer =
        "%nThe exit status is 0 only if no piece was late, most bytes came from peers, and every"
            + " corrupt piece was rejected and fetched again. With --web, it is 0 if every player"
            + " got exact bytes, some from peers, and a corrupt transfer was rejected.")
public final class DemoCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Option(names = "--keep", description = "Keep the directory with the configurations and logs.")
  boolean keepsDirectory;

  @Option(
      names = "--web",
      description =
          "Play HLS in Chromium, through a corrupt peer and the crash of a tracker and of a web"
              + " gateway. Needs chromium and ffmpeg, and in a checkout npm.")
  boolean usesBrowsers;

  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startMs = MonotonicClock.readMs();
    PrintWriter errors = spec.commandLine().getErr();
    Consumer<String> progress =
        line ->
            errors.printf(
                Locale.ROOT, "%5.1f s  %s%n", (MonotonicClock.readMs() - startMs) / 1e3, line);
    List<String> failures;
    try (CloseStack resources = new CloseStack()) {
      Runtime.getRuntime().addShutdownHook(new Thread(resources::close));
      Path directory = Files.createTempDirectory("sowatch-demo-");
      if (keepsDirectory) {
        progress.accept("Logs are in " + directory);
      } else {
        resources.<AutoCloseable>push(() -> Directories.deleteTree(directory));
      }
      if (usesBrowsers) {
        WebDemoReport report = new WebDemo(directory, resources, progress).runDemo();
        output.printResult(report, report.formatSummary());
        failures = report.listFailures();
      } else {
        DemoReport report = runWithSdk(directory, resources, progress);
        output.printResult(report, report.formatSummary());
        failures = report.listFailures();
      }
    }
    failures.forEach(failure -> errors.println("sowatch: the demo failed: " + failure));
    return failures.isEmpty() ? 0 : 1;
  }

  private static DemoReport runWithSdk(
      Path directory, CloseStack resources, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    if (unshareCommand == null) {
      progress.accept(
          "No viewer is behind NAT: that needs Linux, root or user namespaces, and the programs"
              + " unshare, nsenter, ip and nft");
      return new Demo(directory, resources, null, progress).runDemo();
    }
    progress.accept("Most viewers are behind NAT routers, in a private network namespace");
    return DemoProcess.runDemo(unshareCommand, directory, resources, progress);
  }
}
