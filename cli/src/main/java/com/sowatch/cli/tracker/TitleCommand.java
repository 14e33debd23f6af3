package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SplitRequest;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Title;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads the catalogue, and splits titles by hand. */
@Command(name = "title", description = "List titles, or split one ahead of a premiere.")
public final class TitleCommand {
  @Command(name = "list", description = "List the catalogue.")
  void listTitles(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<CatalogueEntry> entries = client.listTitles();
      var table = new TextTable("ID", "BYTES", "PIECES", "NAME");
      for (CatalogueEntry entry : entries) {
        Title title = entry.title();
        table.addRow(title.id(), title.byteCount(), title.getPieceCount(), entry.name());
      }
      output.printResult(entries, table.toString());
    }
  }

  @Command(name = "split", description = "Spread a title's viewers over shards, by location.")
  void splitTitle(
      @Parameters(paramLabel = "TITLE", description = "The title's name.") String name,
      @Option(
              names = "--partitions",
              required = true,
              paramLabel = "N",
              description = "From 2 to the number of shards.")
          int partitionCount,
      @Option(
              names = "--hours",
              defaultValue = "24",
              paramLabel = "N",
              description = "How long the split stays even without viewers. Default: 24.")
          int hourCount,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      TitleSplit split =
          client.sendJson(
              "PUT",
              "/v1/titles/" + AdminClient.encodeText(name) + "/split",
              new SplitRequest(partitionCount, hourCount),
              TitleSplit.class);
      output.printResult(
          split,
          "split over shards "
              + split.partitions().stream().map(TitleSplit.Partition::shardId).toList());
    }
  }
}
