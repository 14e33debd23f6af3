package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardReplayTest {
  @Test
  void replayLogsWhatTheSimulatedShardLogged() throws IOException {
    var scenario =
        ScenarioLoader.loadScenario(Path.of("../scenarios/shard-sample.yaml")).withScale(0.002);
    World world = World.createWorld(scenario, 1);
    var trace = new ByteArrayOutputStream();
    var recorder = new ShardRecorder(Channels.newChannel(trace));
    Map<String, Object> load = Simulation.recordFirstShard(world, recorder);
    recorder.flush();

    var replay = new ShardReplay(ByteBuffer.wrap(trace.toByteArray()), world);
    var cost = new ShardReplay.Cost();
    while (replay.replayBatch(cost)) {
      // The cost accumulates.
    }

    assertThat(cost.listCount).isGreaterThan(1_000);
    // A simulation also sends reflections, so only the records' half is comparable.
    assertThat((String) load.get(ShardDigest.REPORT_KEY))
        .endsWith("%08x".formatted((int) replay.digest.getValue()));
  }
}
