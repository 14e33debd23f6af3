package com.sowatch.cli.demo;

import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.io.Json;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Runs a {@link Demo} with NAT routers, in a process with a network namespace of its own. */
final class DemoProcess {
  private static final String PROGRESS_FILE = "progress.txt";
  private static final String REPORT_FILE = "report.json";
  private static final int POLL_INTERVAL_MS = 50;

  private DemoProcess() {}

  /** Starts the process, passes on its progress, and returns its report. */
  static DemoReport runDemo(
      List<String> unshareCommand, Path directory, CloseStack resources, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path progressFile = Files.createFile(directory.resolve(PROGRESS_FILE));
    ChildProcess process =
        NetworkNamespace.startProcess(
            unshareCommand,
            DemoProcess.class,
            LocalCluster.Settings.SMALL_JVM_OPTIONS,
            List.of(directory.toString()),
            directory.resolve("viewers.log"));
    resources.<AutoCloseable>push(process::stop);
    int shownLength = 0;
    for (boolean hasEnded = false; !hasEnded; Thread.sleep(POLL_INTERVAL_MS)) {
      hasEnded = process.hasSucceeded();
      String text = Files.readString(progressFile);
      int completeLength = text.lastIndexOf('\n') + 1;
      text.substring(shownLength, completeLength).lines().forEach(progress);
      shownLength = completeLength;
    }
    return Json.MAPPER.readValue(directory.resolve(REPORT_FILE), DemoReport.class);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    try (var progress =
            new PrintWriter(Files.newBufferedWriter(directory.resolve(PROGRESS_FILE)), true);
        var resources = new CloseStack()) {
      Runtime.getRuntime().addShutdownHook(new Thread(resources::close));
      HomeNetworks homes = resources.push(HomeNetworks.createInternet());
      DemoReport report = new Demo(directory, resources, homes, progress::println).runDemo();
      Files.write(directory.resolve(REPORT_FILE), Json.toBytes(report));
    }
  }
}
