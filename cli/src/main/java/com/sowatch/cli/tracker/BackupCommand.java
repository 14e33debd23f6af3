package com.sowatch.cli.tracker;

import static java.util.Objects.requireNonNull;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.FileMoves;
import com.sowatch.tracker.admin.BackupArchive;
import com.sowatch.tracker.admin.BackupRoutes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Downloads a backup. */
@Command(
    name = "backup",
    description = "Save the catalogue, the policy and the maps to a file, which must stay secret.")
public final class BackupCommand implements Callable<Integer> {
  private static final int DEFAULT_DAY_COUNT = 30;

  @ArgGroup(multiplicity = "1")
  Target target = new Target();

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  static final class Target {
    @Parameters(paramLabel = "FILE", description = "The ZIP archive to create.")
    @Nullable Path file;

    @ArgGroup(exclusive = false)
    @Nullable Series series;
  }

  static final class Series {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Name the file by the time, and delete old backups of this cluster there.")
    Path directory = Path.of("");

    @Option(
        names = "--keep-days",
        paramLabel = "N",
        description = "Keep the last 24 backups, and one for each of N days. Default: 30.")
    int dayCount = DEFAULT_DAY_COUNT;
  }

  private record Result(String file, long byteCount) {}

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      Series series = target.series;
      Path file =
          series == null
              ? saveFile(client, requireNonNull(target.file))
              : saveInSeries(client, series);
      long byteCount = Files.size(file);
      output.printResult(
          new Result(file.toString(), byteCount),
          ("wrote %s (%d bytes). Keep it secret: it may hold credentials of ALTO servers, tokens of"
                  + " origins and keys of titles. Keep a copy of the cluster's key file too")
              .formatted(file, byteCount));
      confirmBackup(client);
    }
    return 0;
  }

  private static Path saveFile(AdminClient client, Path file) throws IOException {
    // A backup of an emptied cluster must never replace the last good one.
    checkAbsent(file);
    return downloadBackup(client, requireNonNull(file.toAbsolutePath().getParent()), _ -> file);
  }

  private static Path saveInSeries(AdminClient client, Series series) throws IOException {
    Arguments.checkRange("--keep-days", series.dayCount, 1, 36_500);
    var directory = new BackupDirectory(series.directory);
    Path file =
        downloadBackup(client, series.directory, id -> directory.createName(Instant.now(), id));
    directory.deleteOldBackups(file, series.dayCount);
    return file;
  }

  /** {@code naming} returns the file's path for the backup's founding id. */
  private static Path downloadBackup(
      AdminClient client, Path directory, Function<String, Path> naming) throws IOException {
    // Only its owner can read a temporary file.
    Path partialFile = Files.createTempFile(directory.toRealPath(), ".backup", ".tmp");
    try {
      BackupArchive.Summary summary = downloadBestArchive(client, partialFile);
      Path file = naming.apply(summary.foundingId());
      checkAbsent(file);
      FileMoves.moveDurably(partialFile, file);
      checkManifests(file, summary.incompleteTitleNames());
      return file;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** A tracker may fail within its response, or be unable to read a manifest that others can. */
  private static BackupArchive.Summary downloadBestArchive(AdminClient client, Path file)
      throws IOException {
    BackupArchive.Summary best = null;
    IOException failure = null;
    for (int attempt = 0; attempt < client.countTrackers(); attempt++) {
      Path candidate = Files.createTempFile(requireNonNull(file.getParent()), ".backup", ".tmp");
      try {
        BackupArchive.Summary summary = downloadArchive(client, candidate);
        if (best == null
            || summary.incompleteTitleNames().size() < best.incompleteTitleNames().size()) {
          Files.move(candidate, file, StandardCopyOption.ATOMIC_MOVE);
          best = summary;
        }
        if (summary.incompleteTitleNames().isEmpty()) {
          break;
        }
      } catch (HttpError e) {
        failure = e; // Every tracker has been asked.
        break;
      } catch (IOException e) {
        failure = new IOException("cannot download the backup: " + e.getMessage(), e);
      } finally {
        Files.deleteIfExists(candidate);
      }
      client.preferNextTracker();
    }
    if (best == null) {
      throw requireNonNull(failure);
    }
    return best;
  }

  private static BackupArchive.Summary downloadArchive(AdminClient client, Path file)
      throws IOException {
    try (InputStream body =
            client
                .sendRequest("/v1/backup", request -> request.timeout(IdleWatchdog.DEFAULT_TIMEOUT))
                .body();
        FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      IdleWatchdog.guardInput(body, IdleWatchdog.DEFAULT_TIMEOUT)
          .transferTo(Channels.newOutputStream(channel));
      channel.force(true);
    }
    return BackupArchive.readSummary(file);
  }

  /** Precedes the deletion of old backups, which may have the only copies of those manifests. */
  private static void checkManifests(Path file, List<String> incompleteNames) throws IOException {
    if (!incompleteNames.isEmpty()) {
      throw new IOException(
          ("wrote %s, but no tracker has the manifest of %d titles on origins, such as \"%s\"."
                  + " Start the trackers that are down, or publish them again or delete them;"
                  + " until then, no old backup is deleted")
              .formatted(file, incompleteNames.size(), incompleteNames.getFirst()));
    }
  }

  private static void checkAbsent(Path file) throws FileAlreadyExistsException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
  }

  /** The backup is good even if the trackers refuse writes, as they do during an upgrade. */
  private void confirmBackup(AdminClient client) {
    try {
      client.sendJson("PUT", BackupRoutes.CONFIRMATION_PATH, Map.of(), Long.class);
    } catch (IOException e) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: the trackers did not record the time of this backup: " + e.getMessage());
    }
  }
}
