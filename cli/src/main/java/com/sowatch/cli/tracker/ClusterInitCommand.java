package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.Founding;
import com.sowatch.admin.FoundingClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.protocol.Arguments;
import com.sowatch.tracker.admin.BackupArchive;
import com.sowatch.tracker.admin.BackupRoutes;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Founds a cluster. */
@Command(
    name = "init",
    description = {
      "Found a cluster on running, empty seeds.",
      "Run it once, and again only after the loss of every tracker. If it is interrupted, repeat"
          + " it."
    })
public final class ClusterInitCommand implements Callable<Integer> {
  @Option(
      names = "--from",
      paramLabel = "BACKUP",
      description =
          "A file from `backup`, or a directory with a tracker's control-table.gz, maps/ and"
              + " metadata/.")
  @Nullable Path backup;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "When to give up, unless a tracker is restoring the backup; 0 for one attempt. Default:"
              + " 60.")
  int timeoutSeconds = 60;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Arguments.checkRange("--timeout", timeoutSeconds, 0, 86_400);
    if (backup == null || !Files.readAttributes(backup, BasicFileAttributes.class).isDirectory()) {
      foundCluster(backup);
      return 0;
    }
    Path archive = Files.createTempFile("sowatch-backup", ".zip");
    try {
      BackupArchive.packDirectory(backup, archive);
      foundCluster(archive);
    } finally {
      Files.delete(archive);
    }
    return 0;
  }

  private void foundCluster(@Nullable Path archive) throws IOException, InterruptedException {
    BackupArchive.Summary summary = archive == null ? null : checkArchive(archive);
    List<String> incompleteNames = summary == null ? List.of() : summary.incompleteTitleNames();
    try (AdminClient client = admin.createClient()) {
      Founding founding =
          new FoundingClient(client).foundCluster(archive, Duration.ofSeconds(timeoutSeconds));
      output.printResult(
          founding,
          summary == null
              ? "founded an empty cluster"
              : describeRestoration(founding) + describeLoss(summary));
    }
    if (!incompleteNames.isEmpty()) {
      output.printWarning(
          ("the backup lacks the manifests of %d titles on origins, such as \"%s\". They cannot"
                  + " play until you publish them again")
              .formatted(incompleteNames.size(), incompleteNames.getFirst()));
    }
  }

  /** A tracker reads the archive as a stream, in which a truncation between entries is no error. */
  private static BackupArchive.Summary checkArchive(Path archive) throws IOException {
    try {
      return BackupArchive.readSummary(archive);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException(BackupRoutes.UNUSABLE_BACKUP_PREFIX + e.getMessage(), e);
    }
  }

  private static String describeLoss(BackupArchive.Summary summary) {
    return ("\n"
            + "changes to the policy and the maps since %s are lost; see `sowatch policy diff`,"
            + " and repeat the rest\n"
            + "stop any tracker of the earlier cluster that still runs, since its writes are"
            + " lost too: %s")
        .formatted(Objects.toString(summary.time(), "the backup"), summary.trackerUrls());
  }

  private static String describeRestoration(Founding founding) {
    return "founded the cluster: restored %d titles and the policy; map version %d is published as version %d"
            .formatted(founding.titleCount(), founding.backupMapVersion(), founding.mapVersion())
        + (founding.missingMapVersion() == 0
            ? ""
            : "; maps/ was copied before the table, so push the changes up to version %d again"
                .formatted(founding.missingMapVersion()));
  }
}
