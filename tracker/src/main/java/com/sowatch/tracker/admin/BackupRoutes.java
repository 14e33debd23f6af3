package com.sowatch.tracker.admin;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.ControlBackup;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.VersionTimes;
import com.sowatch.tracker.control.WriteGuard;
import com.sowatch.tracker.map.MapBackup;
import com.sowatch.tracker.map.MapService;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Backups. One is a ZIP archive of a control table and map files, named as in a tracker's data
 * directory. Shards need none, because sources report their holdings again.
 */
public final class BackupRoutes {
  public static final String MEDIA_TYPE = "application/zip";
  public static final Pattern ENTRY_NAME =
      Pattern.compile(
          "control-table\\.gz|maps/\\d{1,18}(\\.snapshot|\\.delta|-[0-9a-f]{1,16}\\.staged)");

  /** The client's Unix time in ms, which a restore uses if the tracker's clock is behind it. */
  public static final String TIME_HEADER = "Sowatch-Time-Ms";

  /** Routing versions must stay below 2^53. */
  private static final long MAX_TIME_MS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private static final long MAX_EXTRACTED_BYTES = 8L << 30;

  private final ControlPlane control;
  private final MapService maps;
  private final Path stagingDirectory;

  /**
   * {@code mapVersion} is the number under which the backup's {@code backupMapVersion} is served.
   */
  public record RestoreResult(
      int titleCount, long backupMapVersion, long mapVersion, long missingMapVersion) {}

  /** {@code stagingDirectory} is deleted before and after each restore. */
  public BackupRoutes(ControlPlane control, MapService maps, Path stagingDirectory) {
    this.control = control;
    this.maps = maps;
    this.stagingDirectory = stagingDirectory;
  }

  public void addRoutes(HttpService http) {
    http.addRoute(
        "GET",
        "/v1/backup",
        Access.OPERATOR,
        maps.limitHandler(Routes.reportUnavailability(this::sendBackup), 4));
    http.addRoute(
        "POST",
        "/v1/restore",
        Access.OPERATOR,
        maps.limitHandler(Routes.reportUnavailability(this::restoreBackup), 1));
  }

  private void sendBackup(HttpCall call) throws IOException, InterruptedException {
    byte[] table = ControlBackup.encodeTable(control.getStore());
    // After the table, so that it is at least the version that the table names.
    MapService.Snapshot snapshot = maps.readSnapshot();
    var archive = new ZipOutputStream(new BufferedOutputStream(call.startStream(MEDIA_TYPE)));
    archive.setLevel(Deflater.BEST_SPEED);
    archive.putNextEntry(new ZipEntry(ControlBackup.FILE_NAME));
    archive.write(table);
    if (snapshot.version() > 0) {
      archive.putNextEntry(
          new ZipEntry(MapBackup.DIRECTORY_NAME + "/" + snapshot.version() + ".snapshot"));
      snapshot.content().writeTo(archive);
    }
    archive.finish();
    archive.flush();
  }

  private void restoreBackup(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("overwrite"));
    // On a hung disk the extraction would block, and the client try no other tracker.
    String diskProblem = control.findDiskProblem();
    if (!diskProblem.isEmpty()) {
      discardBody(call.getRequestBody());
      throw new HttpError(503, "tracker " + control.getNodeId() + ": " + diskProblem);
    }
    long clientTimeMs =
        Routes.parseNumber(
            TIME_HEADER,
            Objects.requireNonNullElse(call.findRequestHeader(TIME_HEADER), "0"),
            0,
            MAX_TIME_MS);
    WriteGuard guard = WriteGuard.fromCall(call, control.getStore());
    try {
      ControlBackup table;
      MapBackup mapBackup;
      extractArchive(call.getRequestBody());
      try {
        table = new ControlBackup(stagingDirectory.resolve(ControlBackup.FILE_NAME));
        mapBackup = new MapBackup(stagingDirectory.resolve(MapBackup.DIRECTORY_NAME), table);
      } catch (IOException e) {
        throw describeUnusableBackup(e);
      }
      long nowMs =
          Longs.max(
              System.currentTimeMillis(),
              clientTimeMs,
              VersionTimes.findMinRestoreMs(control.getStore()));
      WriteGuard laterGuard =
          table.restoreInto(control.getStore(), guard, Routes.parseFlag(call, "overwrite"), nowMs);
      long version = maps.restoreMaps(mapBackup, laterGuard, nowMs).version();
      table.restoreSplits(control, laterGuard, maps.getTopology());
      call.sendJson(
          new RestoreResult(
              table.getTitleCount(),
              mapBackup.getVersion(),
              version,
              mapBackup.getMissingVersion()));
    } finally {
      deleteStagingDirectory();
    }
  }

  private void extractArchive(InputStream body) throws IOException {
    InputStream input = new BufferedInputStream(body);
    var archive = new ZipInputStream(input);
    // A file that this truncates fails its checksum.
    InputStream content = ByteStreams.limit(archive, MAX_EXTRACTED_BYTES);
    try {
      deleteStagingDirectory();
      Files.createDirectories(stagingDirectory.resolve(MapBackup.DIRECTORY_NAME));
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (ENTRY_NAME.matcher(entry.getName()).matches()) {
          Files.copy(
              content,
              stagingDirectory.resolve(entry.getName()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    } catch (ZipException | EOFException e) {
      throw describeUnusableBackup(e);
    } catch (HttpError e) {
      throw e;
    } catch (IOException e) {
      throw new HttpError(503, "tracker " + control.getNodeId() + " cannot store the backup: " + e);
    } finally {
      discardBody(input);
    }
  }

  /** Many clients read the response only once they have sent the whole body. */
  private static void discardBody(InputStream body) throws IOException {
    ByteStreams.exhaust(ByteStreams.limit(body, MAX_EXTRACTED_BYTES));
  }

  private static HttpError describeUnusableBackup(IOException cause) {
    return new HttpError(
        400, "the backup is unusable, and nothing was restored: " + cause.getMessage());
  }

  private void deleteStagingDirectory() throws IOException {
    if (Files.exists(stagingDirectory)) {
      MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
