package com.sowatch.cli.map;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Patch files to apply as one update. */
final class PatchOptions {
  @Option(
      names = "--network-patch",
      paramLabel = "FILE",
      description = "Merge patch or JSON patch to the network map.")
  @Nullable Path networkPatchFile;

  @Option(
      names = "--cost-patch",
      paramLabel = "FILE",
      description = "Merge patch or JSON patch to the cost map.")
  @Nullable Path costPatchFile;
}
