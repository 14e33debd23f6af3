package com.sowatch.cli.tracker;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.ReportState;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.HttpError;
import com.sowatch.server.catalogue.CatalogueFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operator's decisions about writes that followers have and the trackers lack. */
@Command(
    name = "catalogue",
    description = "Adopt or discard title writes that only servers or account services have.")
public final class CatalogueCommand {
  private static final Duration REPORT_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final String NOT_DIVERGED = "the catalogue has not diverged";

  /** The options of an import or a discard. */
  static final class ResolutionOptions {
    @Option(names = "--title", paramLabel = "NAME", description = "Only this title. Repeatable.")
    Set<String> names = new HashSet<>();

    @Option(
        names = "--follower",
        paramLabel = "ID",
        description = "Only the writes of this follower, such as server-7.")
    @Nullable String followerId;

    @Mixin final AdminOptions admin = new AdminOptions();
    @Mixin final OutputOptions output = new OutputOptions();
  }

  @Command(name = "diff", description = "List those writes, and what an import would leave to you.")
  void listDifferences(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<DivergedTitle> titles = fetchTitles(client);
      output.printResult(
          titles, titles.isEmpty() ? NOT_DIVERGED : formatTitles("diverged", titles));
    }
  }

  @Command(
      name = "import",
      description = {
        "Adopt those writes.",
        "If both sides have written to a name, keep both sides' withdrawals and print the rest."
      })
  void importWrites(
      @Parameters(
              paramLabel = "FILE",
              arity = "0..1",
              description = "The catalogue file of a follower that cannot report by itself.")
          @Nullable Path file,
      @Mixin ResolutionOptions options)
      throws IOException {
    try (AdminClient client = options.admin.createClient()) {
      if (file != null) {
        if (options.followerId != null) {
          throw new IllegalArgumentException("FILE selects a follower, so omit --follower");
        }
        options.followerId = "file-" + file.getFileName();
        client.reportDivergedRecords(
            options.followerId,
            readRecords(file, client.getStatus().clusterId()).stream()
                .filter(each ->
                    options.names.isEmpty()
                        || options.names.stream()
                            .anyMatch(name ->
                                TitleNames.isEquivalent(name, each.record().entry().name())))
                .toList());
      }
      resolveTitles(client, "import", options);
    }
  }

  @Command(
      name = "discard",
      description = {
        "Accept the loss of those writes, withdrawals included.",
        "Servers rename the files of discarded titles, and delete none."
      })
  void discardWrites(@Mixin ResolutionOptions options) throws IOException {
    try (AdminClient client = options.admin.createClient()) {
      resolveTitles(client, "discard", options);
    }
  }

  @Command(name = "forget", description = "Stop expecting confirmations from a retired follower.")
  void removeFollower(
      @Parameters(paramLabel = "ID", description = "As `status` prints it.") String followerId,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      String path = "/v1/catalogue/followers/" + AdminClient.encodeText(followerId);
      client.sendJson("DELETE", path, Map.of(), Boolean.class);
      output.printResult(Map.of("follower_id", followerId), "forgot " + followerId);
    }
  }

  private static List<SignedTitleRecord> readRecords(Path file, String clusterId)
      throws IOException {
    try {
      return CatalogueFile.readRecords(file, clusterId);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(file + " is not a follower's catalogue file: " + e.getMessage(), e);
    }
  }

  /** Each request resolves one batch. Its conflicts are printed even if a later one fails. */
  private static void resolveTitles(AdminClient client, String action, ResolutionOptions options)
      throws IOException {
    var selection = new DivergenceSelection(options.names, options.followerId);
    List<DivergedTitle> titles = new ArrayList<>();
    try {
      // Each decision makes followers repeat their reports from the first pending record. Only one
      // about all records removes those, so any other would keep a report from advancing.
      boolean isPartial = !options.names.isEmpty() || options.followerId != null;
      while (isPartial && ReportState.fetchState(client).isIncomplete()) {
        Uninterruptibles.sleepUninterruptibly(REPORT_POLL_INTERVAL);
      }
      while (true) {
        try {
          DivergedTitle[] batch =
              client.sendJson("POST", "/v1/catalogue/" + action, selection, DivergedTitle[].class);
          if (titles.addAll(List.of(batch))) {
            continue;
          }
          if (!ReportState.fetchState(client).isIncomplete()) {
            break;
          }
        } catch (HttpError e) {
          // A report that arrives after the request refuses it.
          if (e.getStatus() != 409 || !e.isRetryable()) {
            throw e;
          }
        }
        Uninterruptibles.sleepUninterruptibly(REPORT_POLL_INTERVAL);
      }
    } finally {
      options.output.printResult(titles, formatTitles(action + "ed", titles) + summarize(titles));
    }
    long repairCount =
        titles.stream()
            .filter(title -> title.conflicts().isEmpty() && !title.commands().isEmpty())
            .count();
    if (repairCount > 0) {
      options.output.printWarning(
          "titles on origins that may not play until you run their commands: " + repairCount);
    }
    List<DivergedTitle> remaining = fetchTitles(client);
    if (!remaining.isEmpty()) {
      options.output.printWarning(
          "titles that remain diverged: " + remaining.size() + "; see `sowatch catalogue diff`");
    }
    checkNames(client, options.names, Stream.concat(titles.stream(), remaining.stream()).toList());
  }

  /** Throws for a mistyped name. {@code titles} are or were diverged. */
  private static void checkNames(AdminClient client, Set<String> names, List<DivergedTitle> titles)
      throws IOException {
    for (String name : names) {
      if (titles.stream().noneMatch(title -> TitleNames.isEquivalent(name, title.name()))
          && client.listTitleRecords(name, () -> {}).isEmpty()) {
        throw new IOException("--title \"" + name + "\" is neither diverged nor in the catalogue");
      }
    }
  }

  private static List<DivergedTitle> fetchTitles(AdminClient client) throws IOException {
    return List.of(client.getJson("/v1/catalogue/divergence", DivergedTitle[].class));
  }

  private static String summarize(List<DivergedTitle> titles) {
    long conflictCount = titles.stream().filter(title -> !title.conflicts().isEmpty()).count();
    return "titles resolved: %d; with conflicts: %d".formatted(titles.size(), conflictCount);
  }

  private static String formatTitles(String label, List<DivergedTitle> titles) {
    var text = new StringBuilder();
    for (DivergedTitle title : titles) {
      text.append(
          "%s: \"%s\", from %s\n"
              .formatted(
                  title.conflicts().isEmpty() ? label : "conflict",
                  title.name(),
                  String.join(", ", title.followerIds())));
      title.changes().forEach(change -> text.append("  ").append(change).append('\n'));
      title
          .conflicts()
          .forEach(
              cause -> text.append("  an import keeps only withdrawals, since " + cause + "\n"));
      if (title.enforcingCommand() != null && label.equals("diverged")) {
        text.append("  only these followers refuse it. To stop it everywhere now, run `")
            .append(title.enforcingCommand())
            .append("`\n");
      }
      if (!title.commands().isEmpty()) {
        text.append("  afterwards, run those of these commands that still apply:\n");
        title.commands().forEach(command -> text.append("    ").append(command).append('\n'));
      }
    }
    return text.toString();
  }
}
