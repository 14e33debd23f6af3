package com.sowatch.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.RetentionValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CacheHistoryTest {
  private static final int CAPACITY = 500;
  private static World world;

  @BeforeAll
  static void createWorld(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            extends: '%s'
            network: {isps: 3, largest_isp_share: 0.5, groups: 60}
            catalogue: {titles: 400}
            viewers: {count: 1000}
            """
                .formatted(Path.of("../scenarios/homes.yaml").toAbsolutePath()));
    world = World.createWorld(ScenarioLoader.loadScenario(file), 1);
  }

  @Test
  void guidedCachesAreFullAndMissLessDemand() {
    var guided = new GuidedHistory(world);

    assertThat(computeMissedDemand(guided))
        .isLessThan(computeMissedDemand(TitleValueHistory.createOldestFirst(world)) * 20 / 21);
    assertThat(guided.getMissShares()).isEqualTo(new GuidedHistory(world).getMissShares());
    assertThat(guided.getMissShares().local()).isBetween(guided.getMissShares().global(), 0.6);
  }

  @Test
  void blockCacheKeepsThePiecesThatTheInventoryKeeps() {
    IntBinaryOperator values =
        (titleId, block) -> 60 + new SplittableRandom(titleId).nextInt(100) + block % 5;
    var guide =
        new BlockCache.Guide() {
          @Override
          public int computeValue(int titleId, int block, boolean isCounted) {
            return values.applyAsInt(titleId, block);
          }

          @Override
          public void addCopies(int titleId, int block, int delta) {}
        };
    var random = new SplittableRandom(1);
    int sharedCount = 0;
    for (int device = 0; device < 20; device++) {
      var cache = new BlockCache(CAPACITY);
      var inventory = new PieceInventory(CAPACITY);
      for (int titleId = 0; titleId < 20; titleId++) {
        int start = random.nextInt(500);
        for (int step = random.nextInt(8); step >= 0; step--, start += 75) {
          cache.playPieces(titleId + 20 * device, start, start + 75);
          cache.applyGuide(guide);
          for (int piece = start; piece < start + 75; piece++) {
            int id = titleId + 20 * device;
            inventory.putRetentionValue(
                new RetentionValue(
                    id, piece / 32 * 32, piece / 32 * 32 + 32, values.applyAsInt(id, piece / 32)));
            inventory.addPieces(id, piece, piece + 1);
          }
        }
      }
      for (Session.Run run : cache.toStoredCache().runs()) {
        for (int piece = run.start(); piece < run.end(); piece++) {
          sharedCount += inventory.containsPiece(run.titleId(), piece) ? 1 : 0;
        }
      }
    }

    assertThat(sharedCount / (20.0 * CAPACITY)).isBetween(0.85, 1.0);
  }

  /** Counts those of the uploaders of the largest ISP among a quarter of the devices. */
  /** Weighs the pieces that the largest ISP lacks by their Zipf popularity. */
  private static double computeMissedDemand(CacheHistory history) {
    Map<Integer, BitSet> pieces = new HashMap<>();
    for (int index = 0; index < world.devices().getCount(); index += 4) {
      ViewerProfile profile = world.devices().createProfile(index);
      List<Session.Run> runs =
          history.createCache(index, profile, List.of(new Session.Run(399, 0, 60))).runs();
      assertThat(runs.stream().mapToInt(run -> run.end() - run.start()).sum()).isEqualTo(CAPACITY);
      assertThat(runs).anyMatch(run -> run.titleId() == 399 && run.start() <= 40 && run.end() > 40);
      if (profile.slotCount() > 0 && world.geography().getIsp(profile.location()) == 0) {
        runs.forEach(run ->
            pieces.computeIfAbsent(run.titleId(), _ -> new BitSet()).set(run.start(), run.end()));
      }
    }
    return IntStream.range(0, 400)
        .mapToDouble(titleId -> {
          double pieceCount = world.titles().getTitle(titleId).getPieceCount();
          return (1 - pieces.getOrDefault(titleId, new BitSet()).cardinality() / pieceCount)
              / (titleId + 1);
        })
        .sum();
  }
}
