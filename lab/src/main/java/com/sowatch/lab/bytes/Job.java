package com.sowatch.lab.bytes;

import com.google.common.hash.Hashing;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each process of a run needs to build the same {@link World}.
 *
 * @param launcherProcessId the process whose network namespace must not be changed
 * @param sharing null if this is the only machine
 */
record Job(
    Path scenarioFile,
    double scale,
    long durationMs,
    int trackerCount,
    long seed,
    String runId,
    long launcherProcessId,
    HostSettings.@Nullable Sharing sharing) {
  static Job describeJob(
      Path scenarioFile, Scenario scenario, long seed, HostSettings.@Nullable Sharing sharing) {
    List<Object> identity =
        List.of(
            scenario,
            seed,
            sharing == null
                ? ""
                : List.of(sharing.addresses(), sharing.startTime(), sharing.clockToleranceMs()));
    return new Job(
        scenarioFile.toAbsolutePath(),
        scenario.scale(),
        scenario.duration().toMillis(),
        scenario.trackers().count(),
        seed,
        Hashing.sha256()
            .hashString(identity.toString(), StandardCharsets.UTF_8)
            .toString()
            .substring(0, 16),
        ProcessHandle.current().pid(),
        sharing);
  }

  /** Returns the index of the machine that runs {@code isp}. */
  int findHost(int isp) {
    return sharing == null ? 0 : isp % sharing.addresses().size();
  }

  int getHostIndex() {
    return sharing == null ? 0 : sharing.hostIndex();
  }

  int getClockToleranceMs() {
    return sharing == null ? 0 : sharing.clockToleranceMs();
  }

  /** Returns the world, after checking that this process has left the launcher's namespace. */
  World loadWorld() throws IOException {
    NetworkNamespace.checkIsolated();
    Scenario scenario = ScenarioLoader.loadScenario(scenarioFile);
    return World.createWorld(
        scenario
            .withScale(scale / scenario.scale())
            .withDuration(Duration.ofMillis(durationMs))
            .withTrackerCount(trackerCount),
        seed);
  }
}
