package com.sowatch.lab.bytes;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What each process of a run needs to build the same {@link World}.
 *
 * @param launcherNamespace identifies the network namespace that must not be changed
 */
record Job(
    Path scenarioFile,
    double scale,
    long durationMs,
    int trackerCount,
    long seed,
    String launcherNamespace) {
  static Job describeJob(Path scenarioFile, Scenario scenario, long seed) throws IOException {
    return new Job(
        scenarioFile.toAbsolutePath(),
        scenario.scale(),
        scenario.duration().toMillis(),
        scenario.trackers().count(),
        seed,
        readNamespace());
  }

  /** Returns the world, after checking that this process has left the launcher's namespace. */
  World loadWorld() throws IOException {
    if (readNamespace().equals(launcherNamespace)) {
      throw new IOException("this process must have a network namespace of its own");
    }
    Scenario scenario = ScenarioLoader.loadScenario(scenarioFile);
    return World.createWorld(
        scenario
            .withScale(scale / scenario.scale())
            .withDuration(Duration.ofMillis(durationMs))
            .withTrackerCount(trackerCount),
        seed);
  }

  private static String readNamespace() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }
}
