package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.scenario.TrackerEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessFaultScheduleTest {
  @Test
  void scheduleIsRepeatableEndsInTimeAndLosesOneDisk() throws IOException {
    Scenario base =
        ScenarioLoader.loadScenario(Path.of("../scenarios/process-faults.yaml"))
            .withDuration(Duration.ofHours(2));

    Scenario scenario = ProcessFaultSchedule.addFaults(base, 1);

    assertThat(scenario)
        .isEqualTo(ProcessFaultSchedule.addFaults(base, 1))
        .isNotEqualTo(ProcessFaultSchedule.addFaults(base, 2));
    TrackerTimeline.checkEvents(scenario);
    assertThat(scenario.timeline().getLast().at()).isLessThan(base.duration().minusSeconds(40));
    List<TrackerEvent.RestartTracker> diskLosses =
        scenario.timeline().stream()
            .filter(TrackerEvent.RestartTracker.class::isInstance)
            .map(TrackerEvent.RestartTracker.class::cast)
            .filter(restart -> restart.disk() != TrackerEvent.Disk.INTACT)
            .toList();
    assertThat(diskLosses.stream().map(TrackerEvent.RestartTracker::disk).distinct()).hasSize(3);
    assertThat(diskLosses.stream().map(TrackerEvent::tracker).distinct()).hasSize(1);
  }
}
