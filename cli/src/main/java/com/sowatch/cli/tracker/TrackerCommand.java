package com.sowatch.cli.tracker;

import com.sowatch.cli.ConfigOptions;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs one tracker. */
@Command(name = "tracker", description = "Run a tracker until SIGTERM or Ctrl-C.")
public final class TrackerCommand implements Callable<Integer> {
  @Mixin final ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws Exception {
    return config.runRole(
        TrackerConfig.ROLE, TrackerConfig.class, Tracker::start, TrackerCommand::describeConfig);
  }

  private static JsonNode describeConfig(TrackerConfig config) throws IOException {
    return ((ObjectNode) ConfigLoader.describeConfig(config))
        .put("shard_count", Tracker.readShardCount(config));
  }
}
