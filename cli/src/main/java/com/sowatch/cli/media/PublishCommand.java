package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.server.Publisher;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command around {@link Publisher}. */
@Command(
    name = "publish",
    description = "Copy a title into a content directory, hash its pieces and register it.")
public final class PublishCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PATH",
      description =
          "A video file, a directory of HLS or DASH output, or its master playlist or MPD.")
  Path path = Path.of("");

  @Option(names = "--name", description = "The title's name. Default: the name of PATH.")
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
      description = "The length of a piece. Default: ${DEFAULT-VALUE}.")
  int pieceBytes = Title.DEFAULT_PIECE_BYTES;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (contentDirectory == null) {
      throw new IllegalArgumentException(
          "pass --content-directory or set SOWATCH_CONTENT_DIRECTORY");
    }
    Arguments.checkRange("--piece-bytes", pieceBytes, 1, Title.MAX_PIECE_BYTES);
    OptionalDouble bitsPerSecond = computeBitsPerSecond();
    String titleName =
        Objects.requireNonNullElse(
            name, String.valueOf(path.toAbsolutePath().normalize().getFileName()));
    try (AdminClient client = admin.createClient()) {
      CatalogueEntry entry =
          Publisher.publishPath(
              client, path, contentDirectory, titleName, pieceBytes, bitsPerSecond);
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

  private OptionalDouble computeBitsPerSecond() throws IOException {
    if (megabitsPerSecond != null && durationSeconds != null) {
      throw new IllegalArgumentException("pass --bitrate or --duration, not both");
    }
    if (megabitsPerSecond == null && durationSeconds == null) {
      return OptionalDouble.empty();
    }
    if (TitleSource.isPackage(path)) {
      throw new IllegalArgumentException(
          "--bitrate and --duration apply to a single file; playlists give their own durations");
    }
    double bitsPerSecond =
        durationSeconds != null
            ? Files.size(path) * 8.0 / durationSeconds
            : Objects.requireNonNull(megabitsPerSecond) * 1e6;
    if (!(bitsPerSecond >= 10_000 && bitsPerSecond <= 1e9)) {
      throw new IllegalArgumentException(
          "%s gives %s Mbit/s; expected 0.01 to 1000"
              .formatted(
                  durationSeconds != null ? "--duration" : "--bitrate", bitsPerSecond / 1e6));
    }
    return OptionalDouble.of(bitsPerSecond);
  }
}
