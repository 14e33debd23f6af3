package com.sowatch.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sowatch.alto.Topology;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.scenario.Selector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorldTest {
  private static World world;

  @BeforeAll
  static void createWorld(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("test.yaml"),
            "extends: %s\nnetwork: {groups: 400}"
                .formatted(Path.of("../scenarios/cost-change.yaml").toAbsolutePath()));
    world = World.createWorld(ScenarioLoader.loadScenario(file).withScale(0.025), 1);
  }

  @Test
  void scaleKeepsOneMachinePerClusterAndTotalSlotsInProportion() {
    assertThat(world.servers().getClusters())
        .hasSize(300)
        .allMatch(cluster -> cluster.machines().size() == 1 && cluster.slotCount() == 250)
        .filteredOn(cluster -> world.geography().getIsp(cluster.location()) < 90)
        .hasSize(180);
  }

  @Test
  void popularTitlesAreEverywhereAndOthersOnTenClusters() {
    assertThat(countClusters(1_999)).isEqualTo(300);
    assertThat(countClusters(2_000)).isEqualTo(10);
  }

  @Test
  void profilesFollowTheIspAndClassShares() {
    var random = new SplittableRandom(1);
    var sampler = world.population().createProfileSampler(Selector.ALL);
    List<ViewerProfile> profiles =
        Stream.generate(() -> sampler.apply(random)).limit(100_000).toList();

    assertThat(profiles.stream().filter(p -> world.geography().getIsp(p.location()) == 0).count())
        .isCloseTo(25_000, withinPercentage(3));
    assertThat(profiles.stream().mapToInt(ViewerProfile::slotCount).sum())
        .isCloseTo(150_000, withinPercentage(2));
    assertThat(
            profiles.stream()
                .filter(profile -> profile.behaviour() == ViewerProfile.Behaviour.UNREACHABLE)
                .count())
        .isCloseTo(1_300, withinPercentage(10));
  }

  @Test
  void initialViewersHaveTheCountAndCachesOfHalfAnHourLater() {
    var random = new SplittableRandom(1);
    Population population = world.population();
    long laterMs = 1_800_000;
    List<Session> initial = population.sampleRunningSessions(50_000, 0, random);
    List<Session> later = new ArrayList<>(initial);
    for (double timeMs = 0; timeMs < laterMs; timeMs += population.getArrivalGapMs(50_000)) {
      later.add(population.sampleSession((long) timeMs, null, null, random));
    }
    later.removeIf(session -> session.endMs() <= laterMs);

    assertThat(initial.size()).isCloseTo(50_000, withinPercentage(2));
    assertThat(later.size()).isCloseTo(50_000, withinPercentage(2));
    assertThat(countCachedPieces(later, laterMs))
        .isCloseTo(countCachedPieces(initial, 0), withinPercentage(3));
  }

  @Test
  void costChangeTouchesExactlyThePairsWithTheSelectedIsp() {
    Topology before = world.getMap(149_999);
    Topology after = world.getMap(150_000);

    assertThat(after.getVersion()).isEqualTo(before.getVersion() + 1);
    for (int source = 0; source < 400; source += 7) {
      for (int viewer = 0; viewer < 400; viewer += 7) {
        assertThat(after.getCost(source, viewer) != before.getCost(source, viewer))
            .isEqualTo(
                world.geography().getIsp(source) == 0 || world.geography().getIsp(viewer) == 0);
      }
    }
  }

  private static long countClusters(int titleId) {
    return world.servers().getClusters().stream()
        .filter(cluster -> world.servers().getTitleIds(cluster, 0).get(titleId))
        .count();
  }

  private static long countCachedPieces(List<Session> sessions, long nowMs) {
    return sessions.stream()
        .flatMap(session -> session.findPlayedRuns(nowMs, 500).stream())
        .mapToLong(run -> run.end() - run.start())
        .sum();
  }
}
