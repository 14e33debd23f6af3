package com.sowatch.cli.lab;

import com.sowatch.lab.scenario.Scenario;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Prints a run's steps, and its run time at intervals. */
final class ProgressPrinter implements LongConsumer {
  private static final long INTERVAL_NS = Duration.ofSeconds(10).toNanos();

  private final PrintWriter output;
  private final Scenario scenario;
  private final long createdNs = System.nanoTime();
  private long printedNs = createdNs - INTERVAL_NS;

  ProgressPrinter(PrintWriter output, Scenario scenario) {
    this.output = output;
    this.scenario = scenario;
  }

  void printStep(String step) {
    output.printf(
        "[%4d s] %s%n", Duration.ofNanos(System.nanoTime() - createdNs).toSeconds(), step);
    output.flush();
  }

  @Override
  public void accept(long runTimeMs) {
    if (System.nanoTime() - printedNs < INTERVAL_NS) {
      return;
    }
    printedNs = System.nanoTime();
    long warmUpMs = scenario.getWarmUpMs();
    if (runTimeMs < 0) {
      printStep("starting in " + -runTimeMs / 1_000 + " s");
    } else if (runTimeMs < warmUpMs) {
      printStep("warming up: %d of %d s".formatted(runTimeMs / 1_000, warmUpMs / 1_000));
    } else {
      printStep(
          "scoring: %d of %d s"
              .formatted((runTimeMs - warmUpMs) / 1_000, scenario.duration().toSeconds()));
    }
  }
}
