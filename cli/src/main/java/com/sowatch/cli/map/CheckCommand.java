package com.sowatch.cli.map;

import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapReport;
import com.sowatch.alto.json.MapDraft;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Validates map files with the code that a tracker applies to a push. */
@Command(
    name = "check",
    description = "Check that a pair of map files, and any patches to them, are usable.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class CheckCommand extends MapSubcommand {
  private static final int MAX_DETAIL_COUNT = 20;

  @Parameters(index = "0", paramLabel = "NETWORK_MAP", description = "RFC 7285 network map.")
  Path networkFile;

  @Parameters(index = "1", paramLabel = "COST_MAP", description = "RFC 7285 cost map.")
  Path costFile;

  @Mixin PatchOptions patches;

  @Override
  List<String> runCommand() throws IOException {
    MapFiles files = new MapFiles(getErrorWriter());
    MapDraft draft = files.readMaps(networkFile, costFile);
    MapPair original = draft.buildMaps().maps();
    if (patches.networkPatchFile != null) {
      files.readFile(patches.networkPatchFile, input -> draft.readNetworkMap(input, true));
    }
    if (patches.costPatchFile != null) {
      files.readFile(patches.costPatchFile, input -> draft.readCostMap(input, true));
    }
    MapPair maps = draft.buildMaps().maps();
    List<String> lines = new ArrayList<>(MapReport.describeMaps(maps));
    lines.set(0, "ok: " + lines.getFirst());
    if (patches.networkPatchFile != null || patches.costPatchFile != null) {
      lines.addAll(MapReport.describeDiff(new MapDiff(original, maps), MAX_DETAIL_COUNT));
    }
    return lines;
  }
}
