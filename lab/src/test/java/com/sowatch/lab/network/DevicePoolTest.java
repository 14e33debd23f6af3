package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.TrackerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DevicePoolTest implements HostRuntime {
  private static final int GROUP_COUNT = 3;
  private static final int GROUP_INDEX = 1;

  private final Map<Long, ViewerLogic.Context> latestContexts = new HashMap<>();
  private int returnCount;

  @Test
  void devicesReturnWithTheirIdsAndCaches(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            extends: '%s'
            network: {groups: 600}
            catalogue: {titles: 100}
            servers: {classes: {standard: {clusters: 3, machines: 1}}}
            viewers: {count: 90, cache_pieces: 40, sessions: {mean_watch_time: 30s}}
            """
                .formatted(Path.of("../scenarios/homes.yaml").toAbsolutePath()));
    World world = World.createWorld(ScenarioLoader.loadScenario(file), 1);
    var recorder = new RunRecorder(new RecorderSettings(0, 600_000, 0, 0, null), 1);
    var group =
        new HostGroup(
            world, GROUP_INDEX, GROUP_COUNT, this, recorder.getPartition(0), this::createLogic);

    for (long nowMs = 1_000; nowMs < 600_000; nowMs += 1_000) {
      group.runUntil(nowMs);
      assertThat(group.viewers).extracting(viewer -> viewer.peerId).doesNotHaveDuplicates();
    }

    assertThat(latestContexts.size()).isBetween(110, 120);
    assertThat(returnCount).isGreaterThan(300);
  }

  private ViewerLogic createLogic(ViewerLogic.Context context, long nowMs) {
    assertThat(PeerIds.findHostGroup(context.peerId(), GROUP_COUNT)).isEqualTo(GROUP_INDEX);
    ViewerLogic.Context previous = latestContexts.put(context.peerId(), context);
    if (previous == null) {
      assertThat(listPieces(context)).hasSizeGreaterThan(30);
      // No source answers, so only this piece shows that the cache is stored.
      context.inventory().addPieces(50_000, 7, 8);
    } else {
      returnCount++;
      assertThat(context.start().isRestart()).isTrue();
      assertThat(listPieces(context)).isEqualTo(listPieces(previous)).contains(List.of(50_000, 7));
    }
    return ViewerLogic.Factory.SOWATCH.createLogic(context, nowMs);
  }

  private static Set<List<Integer>> listPieces(ViewerLogic.Context context) {
    Set<List<Integer>> pieces = new HashSet<>();
    for (Session.Run run : ((ViewerHost) context.environment()).storeCache().runs()) {
      for (int piece = run.start(); piece < run.end(); piece++) {
        pieces.add(List.of(run.titleId(), piece));
      }
    }
    return pieces;
  }

  @Override
  public TrackerDirectory getDirectory() {
    return new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
  }

  @Override
  public void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {}

  @Override
  public void sendTransferMessage(int hostGroupIndex, TransferMessage message) {}
}
