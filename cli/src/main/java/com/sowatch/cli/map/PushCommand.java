package com.sowatch.cli.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.Confirmation;
import com.sowatch.cli.UnusedOptions;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import com.sowatch.tracker.map.PushPreview;
import com.sowatch.tracker.map.VersionInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Uploads maps or patches. */
@Command(
    name = "push",
    description = "Publish full maps or patches as one new version.",
    footer = {
      "%nExamples:",
      "  sowatch map push network-map.json cost-map.json",
      "  sowatch map push --cost-patch patch.json --if-version 7",
      "  sowatch map push --isp acme acme-network.json acme-costs.json"
    })
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class PushCommand implements Callable<Integer> {
  private static final int MAX_DROPPED_PERCENT = 50;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "NETWORK_MAP",
      description = "Full network map.")
  @Nullable Path networkFile;

  @Parameters(index = "1", arity = "0..1", paramLabel = "COST_MAP", description = "Full cost map.")
  @Nullable Path costFile;

  @Option(
      names = "--costs",
      paramLabel = "FILE",
      description = "Full cost map, without a network map.")
  @Nullable Path costOnlyFile;

  @Mixin PatchOptions patches;

  @Option(names = "--isp", paramLabel = "ISP", description = "Update this ISP's feed.")
  @Nullable String ispName;

  @Option(names = "--remove-feed", description = "Remove the feed of --isp instead.")
  boolean isRemoval;

  @Option(
      names = "--as-version",
      paramLabel = "VERSION",
      description = "Number the full maps, to recover from lost map files.")
  @Nullable Long newVersion;

  @Option(
      names = "--dry-run",
      description = "Check the push and show its changes, without publishing.")
  boolean isDryRun;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask before dropping most prefixes.")
  boolean isConfirmed;

  @Mixin VersionOptions versionOptions;
  @Mixin AdminOptions admin;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    checkArgument(costFile == null || costOnlyFile == null, "give COST_MAP or --costs, not both");
    Document network = selectDocument(networkFile, patches.networkPatchFile);
    Document costs =
        selectDocument(costFile == null ? costOnlyFile : costFile, patches.costPatchFile);
    checkArgument(
        isRemoval == (network == null && costs == null),
        "give NETWORK_MAP and COST_MAP, --costs or a patch, or else --remove-feed alone");
    checkArgument(!isRemoval || ispName != null, "--remove-feed needs --isp");
    if (isRemoval) {
      UnusedOptions.refuseOptions(spec, "with --remove-feed", "--as-version", "--dry-run");
    }
    try (AdminClient client = admin.createClient()) {
      MapClient maps = new MapClient(client);
      ChangeOptions options = versionOptions.getChangeOptions(newVersion);
      if (isRemoval && ispName != null) {
        versionOptions.printResult(maps.removeFeed(ispName, options));
      } else if (isDryRun) {
        printPreview(maps.previewPush(network, costs, ispName, options));
      } else {
        versionOptions.printResult(pushMaps(maps, network, costs, options));
      }
    }
    return 0;
  }

  private VersionInfo pushMaps(
      MapClient maps, @Nullable Document network, @Nullable Document costs, ChangeOptions options)
      throws IOException {
    if (!isConfirmed && network != null) {
      try {
        return maps.pushMapsWithinLimit(network, costs, ispName, options, MAX_DROPPED_PERCENT);
      } catch (HttpError e) {
        if (e.getStatus() != MapClient.DROPPED_PREFIXES_STATUS) {
          throw e;
        }
        Confirmation.requireYes(spec, String.valueOf(e.getMessage()));
      }
    }
    return maps.pushMaps(network, costs, ispName, options);
  }

  private void printPreview(PushPreview preview) {
    List<String> lines = new ArrayList<>(preview.maps().formatLines());
    lines.addAll(preview.changes().formatLines());
    lines.add(
        "dry run: the push would drop %d of the %d prefixes of version %d; nothing was published"
            .formatted(
                preview.droppedPrefixCount(), preview.oldPrefixCount(), preview.baseVersion()));
    versionOptions.output.printResult(preview, String.join("\n", lines));
  }

  private @Nullable Document selectDocument(@Nullable Path fullFile, @Nullable Path patchFile)
      throws IOException {
    checkArgument(
        fullFile == null || patchFile == null,
        "give %s or the patch %s, not both",
        fullFile,
        patchFile);
    Path file = fullFile == null ? patchFile : fullFile;
    return file == null
        ? null
        : new MapFiles(spec.commandLine().getErr()).createDocument(file, fullFile == null);
  }
}
