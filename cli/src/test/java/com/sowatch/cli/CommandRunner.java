package com.sowatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.launcher.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs sowatch commands in this process, against a given cluster. */
public record CommandRunner(List<URI> urls, Path credentialFile, Path trustFile) {
  /** What a command returned and printed. */
  public record Result(int status, String output, String errors) {
    public String getAllOutput() {
      return errors + output;
    }
  }

  public static CommandRunner forCluster(LocalCluster cluster) {
    return new CommandRunner(cluster.getAdminSettings().urls(), cluster.getCredentialFile(), null);
  }

  public static Result tryLocal(Object... arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    int status =
        Main.createCommandLine(words)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(words);
    return new Result(status, output.toString(), errors.toString());
  }

  /** Runs a command that needs no cluster and must succeed, and returns its output. */
  public static String runLocal(Object... arguments) {
    return requireSuccess(tryLocal(arguments));
  }

  public Result tryCommand(Object... arguments) {
    List<Object> all = new ArrayList<>(List.of(arguments));
    urls.forEach(url -> all.add("--trackers=" + url));
    all.add("--credential-file=" + credentialFile);
    if (trustFile != null) {
      all.add("--trust-file=" + trustFile);
    }
    return tryLocal(all.toArray());
  }

  /** Runs a command that must succeed, and returns its output. */
  public String runCommand(Object... arguments) {
    return requireSuccess(tryCommand(arguments));
  }

  private static String requireSuccess(Result result) {
    assertThat(result.status).as(result.getAllOutput()).isZero();
    return result.output;
  }
}
