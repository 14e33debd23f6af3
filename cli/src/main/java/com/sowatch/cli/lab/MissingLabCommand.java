package com.sowatch.cli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Stands in for {@link LabCommand} where the lab's archive is not installed. */
@Command(name = "lab", description = "Run scenarios. Needs the archive lab-sowatch-VERSION.tar.gz.")
public final class MissingLabCommand implements Callable<Integer> {
  @Unmatched List<String> arguments = new ArrayList<>();

  /** Returns {@link LabCommand} if the lab is on the class path, and this command otherwise. */
  public static Class<?> chooseLabCommand() {
    return MissingLabCommand.class.getResource("/com/sowatch/lab/scenario/Scenario.class") == null
        ? MissingLabCommand.class
        : LabCommand.class;
  }

  @Override
  public Integer call() throws IOException {
    throw new IOException(
        "the lab is not installed; extract lab-sowatch-VERSION.tar.gz over this installation");
  }
}
