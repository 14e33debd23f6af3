package com.sowatch.cli.map;

import com.sowatch.alto.MapChanges;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Validates map files with the code that a tracker applies to a push. */
@Command(
    name = "check",
    description = "Check that a pair of map files, and any patches to them, are usable.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class CheckCommand implements Callable<Integer> {
  private static final int MAX_DETAIL_COUNT = 20;

  /** {@code changes} is the effect of the patches, if there are any. */
  record Result(MapSummary maps, @Nullable MapChanges changes) {}

  @Parameters(index = "0", paramLabel = "NETWORK_MAP", description = "RFC 7285 network map.")
  Path networkFile;

  @Parameters(index = "1", paramLabel = "COST_MAP", description = "RFC 7285 cost map.")
  Path costFile;

  @Mixin PatchOptions patches;
  @Mixin OutputOptions output;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    MapFiles files = new MapFiles(spec.commandLine().getErr());
    MapDraft draft = files.readMaps(networkFile, costFile);
    MapPair original = draft.buildMaps().maps();
    if (patches.networkPatchFile != null) {
      files.readFile(patches.networkPatchFile, input -> draft.readNetworkMap(input, true));
    }
    if (patches.costPatchFile != null) {
      files.readFile(patches.costPatchFile, input -> draft.readCostMap(input, true));
    }
    MapPair maps = draft.buildMaps().maps();
    MapSummary summary = MapSummary.summarizeMaps(maps);
    List<String> lines = new ArrayList<>(summary.formatLines());
    MapChanges changes = null;
    if (patches.networkPatchFile != null || patches.costPatchFile != null) {
      changes = MapChanges.listChanges(new MapDiff(original, maps), MAX_DETAIL_COUNT);
      lines.addAll(changes.formatLines());
    }
    output.printResult(new Result(summary, changes), "ok: " + String.join("\n", lines));
    return 0;
  }
}
