package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.Confirmation;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Json;
import com.sowatch.tracker.admin.BackupRoutes;
import com.sowatch.tracker.control.ControlBackup;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Uploads a backup. */
@Command(
    name = "restore",
    description = "Load a backup into a running cluster, usually a new one. It may be repeated.")
public final class RestoreCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  @Parameters(
      paramLabel = "BACKUP",
      description =
          "A file from `backup`, or a directory with a tracker's control-table.gz and maps/.")
  Path backup = Path.of("");

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask before replacing the cluster's maps and policy.")
  boolean isConfirmed;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!Files.readAttributes(backup, BasicFileAttributes.class).isDirectory()) {
      restoreArchive(backup);
      return 0;
    }
    Path archive = Files.createTempFile("sowatch-backup", ".zip");
    try {
      writeArchive(archive);
      restoreArchive(archive);
    } finally {
      Files.delete(archive);
    }
    return 0;
  }

  private void restoreArchive(Path archive) throws IOException {
    BackupRoutes.RestoreResult result;
    try (AdminClient client = admin.createClient()) {
      try {
        result = sendArchive(client, archive, isConfirmed);
      } catch (HttpError e) {
        if (e.getStatus() != ControlBackup.OVERWRITE_STATUS) {
          throw e;
        }
        Confirmation.requireYes(spec, String.valueOf(e.getMessage()));
        result = sendArchive(client, archive, true);
      }
    }
    output.printResult(
        result,
        "restored %d titles and the policy; map version %d is published as version %d"
                .formatted(result.titleCount(), result.backupMapVersion(), result.mapVersion())
            + (result.missingMapVersion() == 0
                ? ""
                : "; maps/ was copied before the table, so push the changes up to version %d again"
                    .formatted(result.missingMapVersion())));
  }

  private static BackupRoutes.RestoreResult sendArchive(
      AdminClient client, Path archive, boolean mayOverwrite) throws IOException {
    BodyPublisher body = BodyPublishers.ofFile(archive);
    try (InputStream response =
        client
            .sendWrite(
                "/v1/restore?overwrite=" + mayOverwrite,
                request ->
                    request
                        .POST(body)
                        .header("Content-Type", BackupRoutes.MEDIA_TYPE)
                        .header(BackupRoutes.TIME_HEADER, Long.toString(System.currentTimeMillis()))
                        .timeout(TIMEOUT))
            .body()) {
      return Json.MAPPER.readValue(response, BackupRoutes.RestoreResult.class);
    }
  }

  /** Takes only the files of a backup, so that a key file beside them stays here. */
  private void writeArchive(Path archive) throws IOException {
    try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(archive)));
        Stream<Path> files = Files.walk(backup, 2, FileVisitOption.FOLLOW_LINKS)) {
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : files.toList()) {
        String name = backup.relativize(file).toString();
        if (BackupRoutes.ENTRY_NAME.matcher(name).matches()) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    }
  }
}
