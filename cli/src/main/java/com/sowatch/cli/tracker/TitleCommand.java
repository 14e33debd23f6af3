package com.sowatch.cli.tracker;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.ReportState;
import com.sowatch.admin.SplitRequest;
import com.sowatch.admin.TitleRecord;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.ContentOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Title;
import com.sowatch.server.publishing.TreePublisher;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads the catalogue, deletes titles, adds their block hashes, and splits titles by hand. */
@Command(
    name = "title",
    description = "List, delete or split titles, or add block hashes to earlier ones.")
public final class TitleCommand {
  /** A catalogue entry with its state: available, withdrawn, replaced or deleted. */
  private record Row(
      String name,
      Title title,
      String manifestDigest,
      String state,
      @Nullable String deletionTime,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isWithdrawnOnFollowers) {
    static Row fromRecord(TitleRecord record, Set<String> withdrawnNames) {
      CatalogueEntry entry = record.entry();
      boolean isReplaced = !record.isCurrent() && record.state() != TitleRecord.State.DELETED;
      return new Row(
          entry.name(),
          entry.title(),
          entry.manifestDigest(),
          isReplaced && record.isAvailable()
              ? "replaced"
              : record.state().name().toLowerCase(Locale.ROOT),
          isReplaced ? Instant.ofEpochSecond(record.deletionEpochSecond()).toString() : null,
          record.isAvailable() && withdrawnNames.contains(entry.name()));
    }
  }

  @Command(name = "list", description = "List the catalogue.")
  void listTitles(
      @Option(names = "--withdrawn", description = "Only the withdrawn titles.")
          boolean isWithdrawnOnly,
      @Option(names = "--all", description = "Replaced and deleted titles too.")
          boolean includesAll,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      Set<String> withdrawnNames = ReportState.fetchState(client).withdrawnNames();
      printRows(
          Stream.of(
                  client.getJsonOrStale(
                      "/v1/catalogue/records", TitleRecord[].class, output::warnOfStaleResult))
              .filter(record -> includesAll || record.isCurrent())
              .map(record -> Row.fromRecord(record, withdrawnNames))
              .filter(row ->
                  !isWithdrawnOnly || row.state.equals("withdrawn") || row.isWithdrawnOnFollowers)
              .toList(),
          output);
    }
  }

  @Command(
      name = "delete",
      description = "Stop a title for good, delete its files from the servers, and free its name.")
  void deleteTitle(
      @Parameters(paramLabel = "TITLE", description = "The title's name.") String name,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      String path = "/v1/titles/" + AdminClient.encodeText(name);
      printRows(
          Stream.of(client.sendJson("DELETE", path, Map.of(), TitleRecord[].class))
              .map(record -> Row.fromRecord(record, Set.of()))
              .toList(),
          output);
    }
  }

  @Command(
      name = "add-hashes",
      description = "Give block hashes to titles that lack them, so that they start faster.")
  int addHashes(
      @Parameters(paramLabel = "TITLE", arity = "0..*", description = "Default: every title.")
          @Nullable List<String> names,
      @Mixin ContentOptions content,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<TreePublisher.Result> results =
          TreePublisher.addTrees(
              client, content.findDirectory(), names == null ? List.of() : names);
      var table = new TextTable("ID", "NAME", "RESULT");
      for (TreePublisher.Result result : results) {
        table.addRow(
            result.id(),
            result.name(),
            result.error() == null ? "added" : "failed: " + result.error());
      }
      output.printResult(results, table.toString());
      return results.stream().allMatch(result -> result.error() == null) ? 0 : 1;
    }
  }

  private static void printRows(List<Row> rows, OutputOptions output) {
    var table = new TextTable("ID", "BYTES", "PIECES", "STATE", "NAME");
    for (Row row : rows) {
      table.addRow(
          row.title.id(),
          row.title.byteCount(),
          row.title.getPieceCount(),
          row.isWithdrawnOnFollowers ? "withdrawn on followers" : row.state,
          row.name);
    }
    output.printResult(rows, table.toString());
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
