package com.sowatch.tracker.admin;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sowatch.admin.Founding;
import com.sowatch.admin.FoundingClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ClusterFounder;
import com.sowatch.tracker.control.ControlBackup;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.control.WriteHeaders;
import com.sowatch.tracker.map.MapBackup;
import com.sowatch.tracker.map.MapService;
import com.sowatch.tracker.metadata.MetadataReplicator;
import com.sowatch.tracker.metadata.MetadataStore;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/** Takes backups, and founds a cluster, empty or from a backup. */
public final class BackupRoutes {
  public static final String CONFIRMATION_PATH = "/v1/backup/confirmation";
  public static final String UNUSABLE_BACKUP_PREFIX =
      "the backup is unusable, and no cluster was founded: ";

  private static final String LAST_BACKUP_KEY = "control/last-backup";

  /** Routing versions must stay below 2^53. */
  private static final long MAX_TIME_MS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private final ControlPlane control;
  private final MapService maps;
  private final MetadataReplicator metadata;
  private final Path stagingDirectory;

  /** {@code stagingDirectory} is deleted before and after each use. */
  public BackupRoutes(
      ControlPlane control, MapService maps, MetadataReplicator metadata, Path stagingDirectory) {
    this.metadata = metadata;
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
    Routes.addJsonRoute(
        http,
        "GET",
        FoundingClient.BASE_PATH,
        Access.OPERATOR,
        _ -> control.getFounder().readBase());
    http.addRoute(
        "POST",
        FoundingClient.PATH,
        Access.OPERATOR,
        maps.limitWriter(
            Routes.reportUnavailability(call -> call.sendJson(foundCluster(call))), 1));
    Routes.addWriteRoute(
        http, "PUT", CONFIRMATION_PATH, control.getStore(), (_, _) -> recordBackup());
    http.setPrecondition(this::checkMembership);
  }

  /** Returns the Unix time of the latest confirmation, or 0. */
  static long findLastBackupSecond(ControlStore store) {
    return Long.parseLong(Objects.requireNonNullElse(store.getValue(LAST_BACKUP_KEY), "0"));
  }

  /** Only the client knows that its file is complete and durable. No order of these matters. */
  private long recordBackup() throws InterruptedException {
    long nowSecond = Instant.now().getEpochSecond();
    return control
        .getStore()
        .runTransaction(draft -> {
          draft.putValue(LAST_BACKUP_KEY, Long.toString(nowSecond));
          return nowSecond;
        });
  }

  /**
   * A request to an empty tracker would wait for a control leader. A removed one knows no leader
   * and no longer gets files, so it only names the members.
   */
  private void checkMembership(HttpCall call) throws HttpError {
    String target = call.getRequestTarget();
    if (!control.getLayout().hasValue()) {
      if (Stream.of(FoundingClient.PATH, MapService.REPLICATION_PATH, MetadataFile.PATH)
          .noneMatch(target::startsWith)) {
        throw new HttpError(503, ControlPlane.UNINITIALIZED_PROBLEM);
      }
      return;
    }
    TrackerNode self = control.getLayout().getValue().nodes().get(control.getNodeId());
    if (self != null
        && self.state() == TrackerNode.State.REMOVED
        && Stream.of("/v1/status", "/v1/trackers").noneMatch(target::startsWith)) {
      throw new HttpError(503, "tracker " + self.id() + " has been removed; use another");
    }
  }

  private void sendBackup(HttpCall call) throws IOException, InterruptedException {
    Instant time = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    byte[] table = ControlBackup.encodeTable(control.getStore());
    // After the table, so that it is at least the version that the table names.
    MapService.Snapshot snapshot = maps.readSnapshot();
    // Also after the table, so that only a title that has been deleted since can be left out.
    Set<String> digests =
        Set.copyOf(new Catalogue(control.getStore()).listOriginDigests().values());
    BackupArchive.writeArchive(
        time,
        table,
        snapshot,
        digests,
        metadata,
        call.startStream(FoundingClient.BACKUP_MEDIA_TYPE));
  }

  private Founding foundCluster(HttpCall call) throws IOException, InterruptedException {
    var body = new PushbackInputStream(new BufferedInputStream(call.getRequestBody()));
    try {
      call.checkQueryNames(List.of());
      WriteHeaders headers = WriteHeaders.fromCall(call, FoundingClient.BASE_PATH);
      int firstByte = body.read();
      if (firstByte < 0) {
        return control.getFounder().foundCluster(headers, null);
      }
      body.unread(firstByte);
      try {
        return control.getFounder().foundCluster(headers, readBackup(body, readTimeMs(call)));
      } finally {
        deleteStagingDirectory();
      }
    } finally {
      discardBody(body);
    }
  }

  private static long readTimeMs(HttpCall call) {
    String text =
        Objects.requireNonNullElse(call.findRequestHeader(FoundingClient.TIME_HEADER), "0");
    return Routes.parseNumber(FoundingClient.TIME_HEADER, text, 0, MAX_TIME_MS);
  }

  private ClusterFounder.Backup readBackup(InputStream body, long clientTimeMs) throws IOException {
    try {
      deleteStagingDirectory();
      BackupArchive.extractArchive(body, stagingDirectory);
      discardBody(body);
    } catch (ZipException | EOFException e) {
      throw describeUnusableBackup(e);
    } catch (HttpError e) {
      throw e;
    } catch (IOException e) {
      throw new HttpError(503, "tracker " + control.getNodeId() + " cannot store the backup: " + e);
    }
    try {
      var table =
          new ControlBackup(
              stagingDirectory.resolve(ControlBackup.FILE_NAME),
              BackupArchive.readTime(stagingDirectory));
      var mapBackup = new MapBackup(stagingDirectory.resolve(MapBackup.DIRECTORY_NAME), table);
      return new ClusterFounder.Backup(
          table,
          (adminUrls, minVersion) -> {
            metadata.restoreManifests(
                stagingDirectory.resolve(MetadataStore.DIRECTORY_NAME), adminUrls);
            return maps.stageBackup(mapBackup, adminUrls, minVersion);
          },
          Math.max(System.currentTimeMillis(), clientTimeMs));
    } catch (IOException e) {
      throw describeUnusableBackup(e);
    }
  }

  /** Many clients read the response only once they have sent the whole body. */
  private static void discardBody(InputStream body) throws IOException {
    ByteStreams.exhaust(ByteStreams.limit(body, BackupArchive.MAX_EXTRACTED_BYTES));
  }

  private static HttpError describeUnusableBackup(IOException cause) {
    return new HttpError(400, UNUSABLE_BACKUP_PREFIX + cause.getMessage());
  }

  private void deleteStagingDirectory() throws IOException {
    if (Files.exists(stagingDirectory)) {
      MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
