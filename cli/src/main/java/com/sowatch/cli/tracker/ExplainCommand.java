package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.FleetStatus;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.core.ranking.Explanation;
import com.sowatch.tracker.admin.TitleRoutes;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows a shard's ranking for one viewer. */
@Command(
    name = "explain",
    description = "Show which sources a viewer at an address would get, without reserving any.")
public final class ExplainCommand implements Callable<Integer> {
  private static final int MAX_SERVER_COUNT = 20;

  @Parameters(index = "0", paramLabel = "TITLE", description = "The title's name.")
  String title = "";

  @Parameters(index = "1", paramLabel = "ADDRESS", description = "The viewer's IP address.")
  String address = "";

  @Option(names = "--piece", paramLabel = "N", description = "The first piece. Default: 0.")
  int piece;

  @Option(
      names = "--reachability",
      paramLabel = "CLASS",
      description = "The viewer's: open, independent_mapping, dependent_mapping or udp_blocked.")
  String reachability = "unknown";

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      String path =
          "/v1/titles/%s/explanation?address=%s&piece=%d&reachability=%s"
              .formatted(
                  AdminClient.encodeText(title),
                  AdminClient.encodeText(address),
                  piece,
                  AdminClient.encodeText(reachability));
      var result = client.getJson(path, TitleRoutes.ShardExplanation.class);
      Explanation ranking = result.ranking();
      String summary =
          "%s is in group %s of map version %d; shard %d on node %d ranks piece %d:\n\n"
              .formatted(
                  address,
                  ranking.viewerGroup(),
                  ranking.mapVersion(),
                  result.shardId(),
                  result.leaderId(),
                  piece);
      output.printResult(
          result, summary + formatCandidates(ranking.candidates()) + formatServers(result));
      return 0;
    }
  }

  private static String formatServers(TitleRoutes.ShardExplanation result) {
    List<FleetStatus.Server> servers = Objects.requireNonNullElse(result.servers(), List.of());
    long liveCount =
        servers.stream().filter(server -> server.state() == FleetStatus.State.LIVE).count();
    return "\n\nOf the servers that reported the title to this shard, %d of %d are live.\n%s"
        .formatted(
            liveCount,
            servers.size(),
            StatusCommand.formatServers(servers.stream().limit(MAX_SERVER_COUNT).toList()));
  }

  private static String formatCandidates(List<Explanation.Candidate> candidates) {
    if (candidates.isEmpty()) {
      return "No live source has that piece, so the request would be refused with NO_SOURCE.";
    }
    var table =
        new TextTable(
            "SOURCE",
            "KIND",
            "REACHABILITY",
            "GROUP",
            "COST",
            "LOAD",
            "SCORE",
            "FREE SLOTS",
            "UP TO PIECE");
    for (Explanation.Candidate source : candidates) {
      table.addRow(
          source.sourceId(),
          source.isServer() ? "server" : "peer",
          source.reachability() == null
              ? "-"
              : source.reachability().name().toLowerCase(Locale.ROOT),
          source.group(),
          source.cost(),
          source.loadPercent() + "%",
          String.format(Locale.ROOT, "%.3f", source.score()),
          source.freeSlotCount(),
          source.isServer() ? "end" : source.endPiece() - 1);
    }
    return table + "\nThe lowest score wins. It adds load, and the server price, to the map cost.";
  }
}
