package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.FleetStatus;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.core.ranking.Explanation;
import com.sowatch.core.ranking.ViewerState;
import com.sowatch.tracker.admin.TitleRoutes;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

  @Parameters(
      index = "1",
      paramLabel = "ADDRESS|PEER_ID",
      description = "An IP address, or the peer id of a current viewer.")
  String addressOrPeerId = "";

  @Option(
      names = "--piece",
      paramLabel = "N",
      description = "The first piece. Default: the peer's, or 0.")
  @Nullable Integer piece;

  @Option(
      names = "--reachability",
      paramLabel = "CLASS",
      description = "The viewer's: open, independent_mapping, dependent_mapping or udp_blocked.")
  @Nullable String reachability;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      String path =
          "/v1/titles/%s/explanation?%s=%s%s%s"
              .formatted(
                  AdminClient.encodeText(title),
                  addressOrPeerId.matches("[0-9]+") ? "peer_id" : "address",
                  AdminClient.encodeText(addressOrPeerId),
                  piece == null ? "" : "&piece=" + piece,
                  reachability == null
                      ? ""
                      : "&reachability=" + AdminClient.encodeText(reachability));
      var result = client.getJson(path, TitleRoutes.ShardExplanation.class);
      Explanation ranking = result.ranking();
      ViewerState viewer = result.viewer();
      String summary =
          "%s is in group %s of map version %d; shard %d on node %d ranks piece %d:\n\n"
              .formatted(
                  addressOrPeerId,
                  ranking.viewerGroup(),
                  ranking.mapVersion(),
                  result.shardId(),
                  result.leaderId(),
                  Objects.requireNonNullElse(piece, viewer == null ? 0 : viewer.piece()));
      output.printResult(
          result,
          (viewer == null ? "" : formatViewer(viewer))
              + summary
              + formatCandidates(ranking.candidates())
              + formatServers(result));
      return 0;
    }
  }

  private static String formatViewer(ViewerState viewer) {
    var table =
        new TextTable("Address", viewer.address().toSocketAddress().getAddress().getHostAddress());
    table.addRow("Reachability", viewer.reachability().name().toLowerCase(Locale.ROOT));
    table.addRow("Last exchange", viewer.lastExchangeAgeMs() / 1_000 + " s ago");
    table.addRow("Cohort", viewer.isInCohort() ? "rollout" : "control");
    table.addRow(
        "Peers",
        viewer.arePeersAllowed() ? "allowed" : "off by policy, so it gets none of those below");
    table.addRow("Demand", viewer.isFetching() ? "piece " + viewer.piece() : "none for this title");
    table.addRow(
        "Leases on",
        viewer.sourceIds().isEmpty() ? "no source" : String.join(", ", viewer.sourceIds()));
    return table + "\n";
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
      return "No live source with a free slot has that piece. A viewer without a lease for it uses"
          + " the title's origin, or is refused with NO_SOURCE if there is none.";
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
