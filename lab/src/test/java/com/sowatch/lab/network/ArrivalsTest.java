package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArrivalsTest {
  @Test
  void longWarmUpSpreadsInitialViewers(@TempDir Path directory) throws IOException {
    // Of 1,000 viewers: all by 25 s, against 20 s of a 75 s spread.
    assertThat(countEarlyArrivals(directory, 90)).isGreaterThan(850);
    assertThat(countEarlyArrivals(directory, 150)).isBetween(200L, 350L);
  }

  private static long countEarlyArrivals(Path directory, int warmUpSeconds) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "{extends: '%s', warm_up: %ds, network: {groups: 600}}"
                .formatted(Path.of("../scenarios/steady.yaml").toAbsolutePath(), warmUpSeconds));
    World world = World.createWorld(ScenarioLoader.loadScenario(file).withScale(0.0005), 1);
    return Arrivals.listArrivals(world).stream()
        .filter(arrival -> arrival.timeMs() < 25_000)
        .count();
  }
}
