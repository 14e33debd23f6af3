package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.server.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command around {@link Publisher}. */
@Command(
    name = "publish",
    description = "Copy a file into a content directory, hash its pieces and register the title.")
public final class PublishCommand implements Callable<Integer> {
  private static final double DEFAULT_MEGABITS_PER_SECOND = 5;

  @Parameters(paramLabel = "FILE", description = "The video.")
  Path file = Path.of("");

  @Option(names = "--name", description = "The title's name. Default: the name of FILE.")
  @Nullable String name;

  @Option(
      names = "--content-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:SOWATCH_CONTENT_DIRECTORY}",
      description = "A server's content directory. Default: SOWATCH_CONTENT_DIRECTORY.")
  @Nullable Path contentDirectory;

  @Option(
      names = "--bitrate",
      paramLabel = "MBIT/S",
      description = "The mean playback rate, which paces fetching. Default: 5.")
  @Nullable Double megabitsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The playing time, from which the bitrate follows.")
  @Nullable Double durationSeconds;

  @Option(
      names = "--piece-bytes",
      paramLabel = "N",
      description = "The length of a piece. Default: ${DEFAULT-VALUE}.")
  int pieceBytes = Title.DEFAULT_PIECE_BYTES;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()
        || Files.size(file) == 0) {
      throw new IOException(file + " is not a regular file with at least one byte");
    }
    if (contentDirectory == null) {
      throw new IllegalArgumentException(
          "pass --content-directory or set SOWATCH_CONTENT_DIRECTORY");
    }
    Arguments.checkRange("--piece-bytes", pieceBytes, 1, Title.MAX_PIECE_BYTES);
    double bitsPerSecond = computeBitsPerSecond();
    String titleName = Objects.requireNonNullElse(name, file.getFileName().toString());
    try (AdminClient client = admin.createClient()) {
      CatalogueEntry entry =
          Publisher.publishFile(
              client, file, contentDirectory, titleName, pieceBytes, bitsPerSecond);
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
              title.pieceBytes() * 0.008 / title.pieceDurationMs()));
    }
    return 0;
  }

  private double computeBitsPerSecond() throws IOException {
    if (megabitsPerSecond != null && durationSeconds != null) {
      throw new IllegalArgumentException("pass --bitrate or --duration, not both");
    }
    double bitsPerSecond =
        durationSeconds != null
            ? Files.size(file) * 8.0 / durationSeconds
            : Objects.requireNonNullElse(megabitsPerSecond, DEFAULT_MEGABITS_PER_SECOND) * 1e6;
    if (!(bitsPerSecond >= 10_000 && bitsPerSecond <= 1e9)) {
      throw new IllegalArgumentException(
          "%s gives %s Mbit/s; expected 0.01 to 1000"
              .formatted(
                  durationSeconds != null ? "--duration" : "--bitrate", bitsPerSecond / 1e6));
    }
    return bitsPerSecond;
  }
}
