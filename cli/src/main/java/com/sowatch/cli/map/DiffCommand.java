package com.sowatch.cli.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.alto.MapChanges;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Compares versions or files. */
@Command(
    name = "diff",
    description = "Compare two published versions, or two pairs of map files.",
    customSynopsis = {
      "sowatch map diff [OPTIONS] [FROM_VERSION [TO_VERSION]]",
      "       sowatch map diff [OPTIONS] OLD_NETWORK OLD_COSTS NEW_NETWORK NEW_COSTS"
    })
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class DiffCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..4",
      paramLabel = "OPERAND",
      description = "Versions (default: the previous and the active one), or four files.")
  List<String> operands = List.of();

  @Option(names = "--limit", description = "Changes to list of each kind. Default: 20.")
  int maxDetailCount = 20;

  @Mixin AdminOptions admin;
  @Mixin OutputOptions output;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    MapChanges changes = listChanges();
    output.printResult(changes, String.join("\n", changes.formatLines()));
    return 0;
  }

  private MapChanges listChanges() throws IOException {
    if (operands.size() == 4) {
      return MapChanges.listChanges(new MapDiff(readMaps(0), readMaps(2)), maxDetailCount);
    }
    checkArgument(
        operands.size() <= 2 && operands.stream().allMatch(text -> text.matches("\\d{1,18}")),
        "expected up to two version numbers or four files: %s",
        operands);
    try (AdminClient client = admin.createClient()) {
      return new MapClient(client).listChanges(findVersion(0), findVersion(1), maxDetailCount);
    }
  }

  private MapPair readMaps(int index) throws IOException {
    return new MapFiles(spec.commandLine().getErr())
        .readMaps(Path.of(operands.get(index)), Path.of(operands.get(index + 1)))
        .buildMaps()
        .maps();
  }

  private @Nullable Long findVersion(int index) {
    return index < operands.size() ? Long.valueOf(operands.get(index)) : null;
  }
}
