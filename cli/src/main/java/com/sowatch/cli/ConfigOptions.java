package com.sowatch.cli;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.source.runtime.Shutdown;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options of a command that runs a role from a configuration file. */
public final class ConfigOptions {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Option(
      names = {"-c", "--config"},
      required = true,
      paramLabel = "FILE",
      description = "The YAML configuration file.")
  Path file;

  @Option(
      names = "--print-config",
      description = "Check the configuration, print its effective values and exit.")
  boolean isPrintOnly;

  @Mixin final OutputOptions output = new OutputOptions();

  /** Starts a role's process. */
  @FunctionalInterface
  public interface RoleStarter<T> {
    AutoCloseable startRole(T config) throws Exception;
  }

  /** Starts the role and runs it until SIGTERM or SIGINT, or only prints its configuration. */
  public <T extends Record> int runRole(String role, Class<T> type, RoleStarter<T> starter)
      throws Exception {
    T config = ConfigLoader.loadConfig(file, role, type);
    if (isPrintOnly) {
      JsonNode values = ConfigLoader.describeConfig(config);
      output.printResult(values, ConfigLoader.formatYaml(values));
    } else {
      Shutdown.runUntilSignal(starter.startRole(config));
    }
    return 0;
  }
}
