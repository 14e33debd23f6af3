package com.sowatch.cli.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.IOException;
import java.nio.file.Path;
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
      description = "Number the full maps, to recover from lost map files or an old backup.")
  @Nullable Long newVersion;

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
    try (AdminClient client = admin.createClient()) {
      MapClient maps = new MapClient(client);
      ChangeOptions options = versionOptions.getChangeOptions(newVersion);
      versionOptions.printResult(
          isRemoval && ispName != null
              ? maps.removeFeed(ispName, options)
              : maps.pushMaps(network, costs, ispName, options));
    }
    return 0;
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
