package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.ContentOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.content.TitleFileSource;
import com.sowatch.server.media.OriginPackage;
import com.sowatch.server.media.TitleSource;
import com.sowatch.server.publishing.OriginPublisher;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command around {@link Publisher}. */
@Command(
    name = "publish",
    description =
        "Hash and register titles. A PATH is copied to a content directory; a URL stays on its"
            + " server.")
public final class PublishCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  @Parameters(
      paramLabel = "PATH|URL",
      arity = "0..*",
      description =
          "A video file, a directory of HLS or DASH output, its master playlist or MPD, or a"
              + " server's ID.title file. Or the http(s) URL of one file, master playlist or MPD.")
  List<String> sources = new ArrayList<>();

  @Option(
      names = "--each",
      paramLabel = "DIRECTORY",
      description = "Publish each entry of DIRECTORY as a title, except hidden and system ones.")
  List<Path> parentDirectories = new ArrayList<>();

  @Option(
      names = "--replace",
      description = "Give a used name to the new content. Current viewers finish the old one.")
  boolean replaces;

  @Option(
      names = "--keep-hours",
      paramLabel = "N",
      description = "How long a replaced title is kept for its viewers. Default: 24.")
  @Nullable Integer keepHours;

  @Option(names = "--name", description = "The title's name. Default: the name of PATH.")
  @Nullable String name;

  @Mixin ContentOptions content = new ContentOptions();
  @Mixin final OriginOptions origin = new OriginOptions();

  @Option(
      names = "--bitrate",
      paramLabel = "MBIT/S",
      description = "A file's mean playback rate, which paces fetching. Default: read from it.")
  @Nullable Double megabitsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The playing time, from which the bitrate follows.")
  @Nullable Double durationSeconds;

  @Option(
      names = "--piece-bytes",
      paramLabel = "N",
      description = "The length of a piece. Default: " + Title.DEFAULT_PIECE_BYTES + ".")
  @Nullable Integer pieceBytes;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  private final List<Publisher.Result> results = new ArrayList<>();
  private long byteCount;
  private long progressNs = System.nanoTime();

  @Override
  public Integer call() throws IOException {

    if (keepHours != null && !replaces) {
      throw new IllegalArgumentException("--keep-hours applies only with --replace");
    }
    int hourCount = Objects.requireNonNullElse(keepHours, 24);
    Arguments.checkRange("--keep-hours", hourCount, 0, 366 * 24);
    Duration retention = replaces ? Duration.ofHours(hourCount) : null;
    if (sources.stream().anyMatch(OriginOptions::isUrl)) {
      publishUrl(retention);
      return 0;
    }
    // Any later error would quote the query, which may be a secret.
    if (sources.stream()
        .anyMatch(source -> source.matches("(?s).*\\?.*=.*") && !new File(source).exists())) {
      throw new IllegalArgumentException(
          "an argument has a query, but is no file and no URL; a URL begins with http:// or"
              + " https://");
    }
    origin.checkUnused();
    Path contentDirectory = content.requireDirectory();
    List<PublishRequest> requests = createRequests();
    try (AdminClient client = admin.createClient()) {
      new Publisher(client, contentDirectory, retention)
          .publishTitles(requests, result -> recordResult(result, requests.size()));
    } finally {
      if (!results.isEmpty() && results.size() < requests.size()) {
        spec.commandLine()
            .getErr()
            .printf(
                Locale.ROOT,
                "The first %,d of %,d titles are published; run the command again for the rest.%n",
                results.size(),
                requests.size());
      }
    }
    if (sources.size() == 1 && parentDirectories.isEmpty()) {
      printEntry(results.getFirst().entry());
    } else {
      output.printResult(
          results.stream().map(Publisher.Result::entry).toList(),
          String.format(
              Locale.ROOT,
              "Published %,d titles of %,d bytes in all; %,d of them were complete already.",
              results.size(),
              byteCount,
              results.stream().filter(result -> !result.isCopied()).count()));
    }
    return 0;
  }

  private void publishUrl(@Nullable Duration retention) throws IOException {
    if (sources.size() > 1 || !parentDirectories.isEmpty()) {
      throw new IllegalArgumentException(
          "publish a URL alone; pass further origins of one title with --mirror");
    }
    TitleOrigins origins = origin.parseOrigins(sources.getFirst());
    URI url = origins.urls().getFirst();
    String fileName = OriginPackage.findFileName(url);
    try (AdminClient client = admin.createClient();
        OriginPublisher publisher = origin.createPublisher(client, origins)) {
      var request =
          new PublishRequest(
              Path.of(fileName),
              Objects.requireNonNullElse(name, fileName),
              parsePieceBytes(),
              computeBitsPerSecond(OriginPackage.isPackage(url), publisher::readByteCount));
      Publisher.Result result =
          publisher.publishTitle(
              request, origin.removePrivateQueries(origins), retention, this::printHashedBytes);
      recordResult(result, 1);
      printEntry(result.entry());
    }
  }

  private synchronized void printHashedBytes(long hashedBytes, long totalBytes) {
    if (System.nanoTime() - progressNs >= PROGRESS_INTERVAL.toNanos()) {
      progressNs = System.nanoTime();
      spec.commandLine()
          .getErr()
          .printf(Locale.ROOT, "%,d of %,d MB%n", hashedBytes / 1_000_000, totalBytes / 1_000_000)
          .flush();
    }
  }

  private OptionalInt parsePieceBytes() {
    OptionalInt length = pieceBytes == null ? OptionalInt.empty() : OptionalInt.of(pieceBytes);
    Arguments.checkRange("--piece-bytes", length.orElse(1), 1, Title.MAX_PIECE_BYTES);
    return length;
  }

  private List<PublishRequest> createRequests() throws IOException {
    List<Path> allPaths = new ArrayList<>(sources.stream().map(Path::of).toList());
    for (Path directory : parentDirectories) {
      allPaths.addAll(TitleSource.listEntries(directory));
    }
    if (allPaths.isEmpty()) {
      throw new IllegalArgumentException(
          "pass a PATH, or --each with a directory that has entries");
    }
    if (allPaths.size() > 1 && (name != null || durationSeconds != null)) {
      throw new IllegalArgumentException("--name and --duration apply to a single title");
    }
    OptionalInt length = parsePieceBytes();
    List<PublishRequest> requests = new ArrayList<>();
    for (Path path : allPaths) {
      if (name == null && Files.isReadable(path) && TitleFileSource.isTitleFile(path)) {
        throw new IllegalArgumentException(
            path + " is a title file, which stores no name; publish it alone, with --name");
      }
      requests.add(
          new PublishRequest(
              path,
              name == null ? getName(path) : name,
              length,
              computeBitsPerSecond(TitleSource.isPackage(path), () -> Files.size(path))));
    }
    return requests;
  }

  private static String getName(Path path) {
    return String.valueOf(path.toAbsolutePath().normalize().getFileName());
  }

  private void recordResult(Publisher.Result result, int totalCount) {
    results.add(result);
    if (result.isWithdrawn()) {
      spec.commandLine()
          .getErr()
          .printf(
              "'%s' stays withdrawn until `sowatch policy withdraw-title --undo`.%n",
              result.entry().name());
    }
    byteCount += result.entry().title().byteCount();
    if (System.nanoTime() - progressNs >= PROGRESS_INTERVAL.toNanos()
        && results.size() < totalCount) {
      progressNs = System.nanoTime();
      spec.commandLine()
          .getErr()
          .println(
              String.format(
                  Locale.ROOT,
                  "%,d of %,d titles, %,d MB",
                  results.size(),
                  totalCount,
                  byteCount / 1_000_000));
    }
  }

  private void printEntry(CatalogueEntry entry) {
    Title title = entry.title();
    output.printResult(
        entry,
        String.format(
            Locale.ROOT,
            "Published '%s' as title %d: %,d bytes in %,d pieces, paced at %.2f Mbit/s.",
            entry.name(),
            title.id(),
            title.byteCount(),
            title.getPieceCount(),
            title.computeBitsPerSecond() / 1e6));
  }

  private OptionalDouble computeBitsPerSecond(boolean isPackage, SizeReader file)
      throws IOException {
    if (megabitsPerSecond != null && durationSeconds != null) {
      throw new IllegalArgumentException("pass --bitrate or --duration, not both");
    }
    if (megabitsPerSecond == null && durationSeconds == null) {
      return OptionalDouble.empty();
    }
    if (isPackage) {
      throw new IllegalArgumentException(
          "--bitrate and --duration apply to a single file; playlists give their own durations");
    }
    double bitsPerSecond =
        durationSeconds != null
            ? file.readByteCount() * 8.0 / durationSeconds
            : Objects.requireNonNull(megabitsPerSecond) * 1e6;
    if (!(bitsPerSecond >= 10_000 && bitsPerSecond <= 1e9)) {
      throw new IllegalArgumentException(
          "%s gives %s Mbit/s; expected 0.01 to 1000"
              .formatted(
                  durationSeconds != null ? "--duration" : "--bitrate", bitsPerSecond / 1e6));
    }
    return OptionalDouble.of(bitsPerSecond);
  }

  private interface SizeReader {
    long readByteCount() throws IOException;
  }
}
