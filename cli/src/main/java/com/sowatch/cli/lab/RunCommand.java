package com.sowatch.cli.lab;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.bytes.BytesRun;
import com.sowatch.lab.cluster.ResultMerger;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.sim.Simulation;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a scenario on this machine. */
@Command(
    name = "run",
    description = "Run a scenario and write its report. Exits with 1 on a violation or a void run.",
    footer = {
      "%nExamples:",
      "  sowatch lab run scenarios/peak.yaml --mode sim --scale 0.01 --report peak.json",
      "  sowatch lab run scenarios/steady.yaml --mode cluster --scale 0.05 \\",
      "      --tracker-count 3 --duration 120 --report steady.json"
    },
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class RunCommand implements Callable<Integer> {
  enum Mode {
    SIM,
    CLUSTER,
    BYTES;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Spec CommandSpec spec;

  @Option(
      names = "--mode",
      required = true,
      paramLabel = "MODE",
      description =
          "sim (virtual time), cluster (real trackers) or bytes (real transfers; needs root).")
  Mode mode;

  @Mixin ReportOptions reportOptions;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description =
          "sowatch (default); in sim also viewer-ranked-sticky, viewer-ranked, random,"
              + " nearest, servers-only.")
  String policyName = Policy.SOWATCH.getName();

  @Mixin ScenarioOptions scenarioOptions;
  @Mixin ClusterOptions clusterOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Policy policy = Policy.parseName(policyName);
    if (policy != Policy.SOWATCH && mode != Mode.SIM) {
      throw new IllegalArgumentException("policy " + policyName + " runs only with --mode sim");
    }
    clusterOptions.checkApplicable(mode);
    Scenario scenario = scenarioOptions.loadScenario();
    RunDescription run = scenarioOptions.describeRun(scenario, mode.toString(), policy, 1);
    reportOptions.checkFiles(run);
    var progress = new ProgressPrinter(spec.commandLine().getErr(), scenario);
    return reportOptions.publishReport(
        switch (mode) {
          case SIM ->
              Report.createReport(run, Simulation.run(scenario, run.seed(), policy, progress));
          case CLUSTER ->
              new ResultMerger(clusterOptions.runHost(scenario, run, null, progress))
                  .createReport();
          case BYTES ->
              Report.createReport(
                  run,
                  BytesRun.runScenario(
                      scenarioOptions.file, scenario, run.seed(), progress::printStep, progress));
        });
  }
}
