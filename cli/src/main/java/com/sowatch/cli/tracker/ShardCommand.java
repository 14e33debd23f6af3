package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.admin.ClusterRoutes.ShardCount;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Changes the number of shards. */
@Command(name = "shard", description = "Add shards while viewers play.")
public final class ShardCommand {
  @Command(name = "grow", description = "Raise the number of shards. It cannot be lowered again.")
  void growShards(
      @Parameters(paramLabel = "COUNT", description = "The new total.") int shardCount,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      ShardCount result =
          client.sendJson("PUT", "/v1/shard-count", new ShardCount(shardCount), ShardCount.class);
      output.printResult(
          result,
          "the cluster has %d shards; `sowatch status` says \"rebalancing\" while titles move"
              .formatted(result.shardCount()));
    }
  }
}
