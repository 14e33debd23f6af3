package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.Main;
import com.sowatch.lab.launcher.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs sowatch commands in this process, against a given cluster. */
record CommandRunner(List<URI> urls, Path credentialFile, Path trustFile) {
  record Result(int status, String output, String errors) {}

  static CommandRunner forCluster(LocalCluster cluster) {
    return new CommandRunner(cluster.getAdminSettings().urls(), cluster.getCredentialFile(), null);
  }

  static Result tryLocal(Object... arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new Result(status, output.toString(), errors.toString());
  }

  /** Runs a command that needs no cluster and must succeed, and returns its output. */
  static String runLocal(Object... arguments) {
    return requireSuccess(tryLocal(arguments));
  }

  Result tryCommand(Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(arguments));
    urls.forEach(url -> all.add("--trackers=" + url));
    all.add("--credential-file=" + credentialFile);
    if (trustFile != null) {
      all.add("--trust-file=" + trustFile);
    }
    return tryLocal(all.toArray());
  }

  /** Runs a command that must succeed, and returns its output. */
  String runCommand(Object... arguments) {
    return requireSuccess(tryCommand(arguments));
  }

  private static String requireSuccess(Result result) {
    assertThat(result.status).as(result.errors + result.output).isZero();
    return result.output;
  }
}
